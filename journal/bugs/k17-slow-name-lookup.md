# K17: A slow first name lookup evicted healthy members

**Found by.** An earlier entry, [bad-parts](../bad-parts.md).

**Symptom.** With a silent first name server and a `failure_timeout` of 2 s, a sort of six healthy workers did not
finish in one round.

**Cause.** The time of the lookup counted as the peer's silence.

**Fix.** A pending lookup restarts the peer's timeout, up to the limit of nine timeouts that
[K13](k13-stalled-connections.md) has.

**Cost.** A member whose name cannot be resolved because all name servers are silent is reported later.

**Tests.** `test_silent_first_name_server_costs_no_worker[2s]`, which fails on 0.4.1.
