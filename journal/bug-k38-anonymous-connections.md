# K38: Peers without credentials occupy connections

**Found by.** It was known from the journal and the manual.

**Symptom.** Each 512 connections that sent half a request blocked the API for 10 s. Each 256 idle connections to a
worker delay new ones by as much.

**Cause.** A connection holds a thread or a handshake slot before it has authenticated.

**Fix.** While all API connections are in use, those that have presented no token within a second are closed.

**Still open.** The handshake slots of the network protocol. A shorter timeout there would also close the handshakes of
a sort's own connections on an overloaded machine, which can take seconds. Before the handshake, nothing tells them
apart, so any limit can be filled by a faster flood. Only a firewall prevents that.

**Cost.** At the limit, a client that needs over a second for its first request has to repeat it.

**Test.** `test_anonymous_peers.py`, where the open case is an expected failure.
