# Named clients after a failover without most workers

## Problem

A restored volume of etcd lists tokens that were revoked later, and only workers know of that revocation. So a new leader served
named clients only after half of the workers had registered. With 2 of 10 workers left, a failover then [cut them off](check-of-compatibility.md#findings)
from readable datasets, which release 0.5.0 had served.

## Decision

The restore of a volume needs a restart of its member, so the leader asks whether etcd has kept running. Every 5 s it reads the member ID and
`process_start_time_seconds` of each endpoint. A leader that knows its tokens to be current stores them in the catalog, which takes a
commit only after a member has restarted. If a later leader finds most members with the stored start times, each commit since has reached one
of those processes, and no revocation is lost. In any other case it still needs half of the workers.

A `catalog restore` under a new prefix restarts no member. So each new catalog writes a random epoch to a key outside all prefixes, and that is
part of each member's identity. A restore into another etcd changes nothing in the old one. But the live workers leave the replaced catalog. So the leader also needs one worker
that the previous leader had recorded as live, and waits for the others for one `failure_timeout`. It deletes the stored start times if it refuses a
worker that has left, or while only other workers have joined. The first version accepted any worker, so one that had been down during the restore
revived the old tokens.

## Options

| Rejected | Why |
| --- | --- |
| The same Raft term as at the last confirmation | It is one integer and sound, but an election in etcd changes it. The lost rack often has etcd's leader |
| One member that has kept running | It may have been cut off during the revocation, while the others were restored |
| A standby that has polled etcd without a long gap | It needs a bound on the time that a restore takes, and does not cover the restart of an only coordinator |
| A worker that has heard a leader recently | It depends on such a bound too |
| The lease of the standby or of the previous leader | A snapshot has the leases, and etcd renews them when it starts |

## What remains

- A restart of most members, followed by the absence of most workers, equals a restore. Named clients then still wait.
- A coordinator with the prefix of a replaced catalog accepts the old tokens if the restore went to another etcd, the old one still runs, a worker that died with the last leader
  has missed the restore and joins it, and no other worker reaches it. That took half of the workers before.

## Tests

`CatalogLineageTest`, test_tokens_after_failover.py, and `test_minority_that_has_missed_a_revocation_does_not_revive_the_token`.
