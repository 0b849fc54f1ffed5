# K38: Peers without credentials occupy connections

**Found by.** It was known from the journal and the manual.

**Symptom.** Each 512 connections that sent half a request blocked the API for 10 s. Each 256 idle connections to a
worker delayed new ones by as much.

**Cause.** A connection holds a thread or a handshake slot before it has authenticated.

**Fix.** While all API connections are in use, those that have presented no token within a second are closed.
In the network protocol, a connection gets a handshake slot only once its whole greeting has arrived. Until then it holds
just a descriptor, and the oldest of 1,024 such connections is closed.

**Still open.** A peer that sends a valid greeting and then stalls holds a slot. Its bytes are those of a worker on an
overloaded machine, whose handshake can take seconds, so a shorter timeout would close a sort's own connections. Only a
firewall prevents that.

**Cost.** At the limit, a client that needs over a second for its first request has to repeat it. A server
sends its greeting after the client's, and needs two more `setsockopt` calls for a connection.

**Test.** `test_anonymous_peers.py`, where the open case is an expected failure.
