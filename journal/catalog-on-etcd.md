# The catalog on etcd

## Problem

The coordinator's state machine needs `commit(puts, deletes)`: atomic, durable, of any size, and impossible for a deposed
leader. etcd 3.4 offers transactions of at most 128 operations and 1.5 MiB, a lease that is not mutual exclusion, and
writes that may still happen after they have timed out.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| A write that timed out | Treat it as a loss of leadership; read back; make it idempotent | Idempotent. A read-back cannot exclude a request that is still in flight, and stepping down makes every etcd hiccup a failover |
| Where the sequence number lives | A key of its own; the version of the leader key | The version. Each transaction puts the leader key again, so one key is both fence and sequence, needs no initialization, and disappears with the term |
| Large values | Page IDs kept in memory and deleted after the switch; pages ordered by generation under their key | The latter. The switching transaction deletes all older pages with one range, so the store has no state and cannot leak pages of overwritten values |
| More than 63 keys | A stated limit; a write-ahead entry | A write-ahead entry. It writes such a commit twice, but a restore is one atomic commit, and callers need no limit |
| Finding the leader's death | Watch; polling | Polling, five times per second. A watch through the JSON gateway needs a streaming parser and its own failure detection, to save 0.2 s at most |

Only the chosen options were built.

## Costs

`build/catalog_benchmark`: one etcd member on a virtual disk, on a 32-core machine with a load average of 11 to 18, one
run.

| Keys | Value size | Commit | Load |
| --- | --- | --- | --- |
| 3 | 1 KiB | 5.7 ms | 2.2 ms |
| 1 | 1 MiB | 131 ms | 39 ms |
| 1 | 16 MiB | 1.9 s | 0.78 s |
| 1,000 | 200 B | 245 ms | 167 ms |
| 10,000 | 200 B | 2.3 s | 0.95 s |

Large commits run at about 8 MB/s, and only a tenth of that time is this process's CPU. A manifest of several megabytes
therefore blocks the state machine for up to a second, which is why heartbeats to workers come from another thread.
Compressing pages or sending them in parallel was not tried.

## Failover

`bench/failover_benchmark.py`: 8 workers, 2 coordinators, 3 etcd members, the default `election_timeout` of 5 s. Seconds
from the fault until a small `generate` is published, three runs each (for etcd, one per member), at a load average of
45 to 70.

| Fault | Fixed 5 s request timeout | 1 s, doubling |
| --- | --- | --- |
| None | 0.08, 0.09, 0.12 | 0.08, 0.08, 0.11 |
| Leader stopped with SIGTERM | 0.15, 0.43, 0.41 | 0.36, 0.42, 0.39 |
| Leader killed | 5.2, 5.2, 5.2 | 5.8, 5.8, 5.7 |
| Leader paused | 5.9, 5.9, 5.8 | 5.9, 5.9, 5.9 |
| Leader killed and restarted | 0.31, 0.44, 0.30 | 0.27, 0.29, 0.27 |
| etcd member killed | 0.12, 7.1, 5.2 | 2.3, 0.11, 2.2 |
| etcd member paused | 7.8, 5.1, 5.1 | 6.7, 2.2, 1.2 |

The first guess was that a killed etcd member costs nothing, because its port refuses connections. That holds only for a
follower. When the etcd leader dies, a write that a follower has forwarded to it gets no answer, and the commit waited
for the whole request timeout. Retries are idempotent, so the first attempt now gives up after 1 s, and the timeout
doubles so that a slow etcd can still answer. The two columns were measured one after the other, not alternately. The
0.5 s difference for a killed leader is one lease renewal interval, and the request timeout is not on that path.

A restart is fast because the leader key holds the host name and the API address. A process that has bound that address
knows that its predecessor is dead, and revokes its lease. It does so only before it has had a lease of its own, so two
processes that share an identity by mistake cannot depose each other forever.

## A bug: the term that came back

With one etcd member paused, one run of the integration test lost all three workers although they were healthy. The local lease
deadline had passed during etcd's election, and the heartbeat thread closed the worker listener, as it must so that the
workers find the next leader. A renewal that was already in flight then succeeded and moved the deadline forward. The
other threads never saw the expiry, so the process kept leading with no listener. Now an expired deadline is never
extended, and the heartbeat thread ends the term itself.

The first version of the failover benchmark reported 0.08 s for a killed leader. It looked for the first coordinator
that had ever led, and so killed the standby.
