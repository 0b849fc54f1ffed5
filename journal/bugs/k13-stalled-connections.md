# K13: Behind saturated uplinks, stalled connections evicted healthy workers

**Found by.** The [night on 400 machines](../night-on-400-machines.md). It showed on 40 local workers once `TCP_RTO_MAX_MS`
was refused, as Linux 6.1 does.

**Symptom.** On 0.4.1, 8 of 8 such nights evicted healthy workers, and 7 had not ended after 420 s.

**Cause.** A connection can wait in TCP's exponential backoff for longer than `failure_timeout`, and the probe of a
silent peer waited behind the lost segment.

**Fix.** The exchange and `PeerClient` also probe over new connections. Each answer there extends the timeout, up to
about tenfold. A cut link fails those probes too, so it is found as early as before.

That ended the evictions: eight nights succeeded in 162 to 237 s, one of them with 3% of random loss. But two of them
removed a healthy worker as slow. A log of each worker's connections showed why. That worker received 1.5 MB/s, while
4.5 of its 7.8 pending sends were in backoff, which looked like a long queue at 0.1 MB/s. The link that was really slow
had 7 to 8 sends outside backoff. A connection that has been in backoff for a second no longer counts as a transfer.
With that, the seeds 8101, 8102, 8107 and 8108 took 187, 162, 209 and 154 s, and named only the slow link. Builds and
tests ran beside all of these nights.

Five fresh seeds (8201 to 8205, the first with 3% of loss) then also removed only the slow link. So did a night on 200
workers (seed 9301, 140 MB of memory each), which took 183 s against 105 s predicted, beside builds and tests, and was verified.
All of these nights ran without `TCP_RTO_MAX_MS`.

With the timeout for a dead connection (3c9b877c), the seeds 8301 to 8305 on 40 workers, the first with 3% of loss, also succeeded,
evicted no worker, and marked one as slow. The night on 200 workers was not repeated.

Rebuild reads still bypass the grants. Bounding them was not tried.

**Cost.** A fault that breaks only one connection is found after 100 s instead of 20. A silent peer gets up to eight
handshakes for each timeout from each member. The proxy of the tests scanned `/proc` for each of those, and twice
stalled for 10 s on an overloaded machine, so it now scans once for a whole backlog.

**Tests.** `test_stalled_exchange_connections_evict_no_member`, `test_stalled_connections_do_not_fail_a_put_of_one_copy`
and `TransferSamplerTest.ConnectionInBackoffIsNoTransfer` fail without the fix.
