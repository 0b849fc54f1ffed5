# Second check of tokens, failovers and exports to disks

The checker is a model that had written none of this code.

## Promises

- A token is valid only while the catalog lists it. Losing or restoring a catalog grants no access.
- After a [failover](tokens-after-a-failover.md), named clients are served without most workers, unless most members of etcd have restarted.
- A command with a job ID survives a failover, and a worker is not lost by one.
- An export is complete or absent, also if a file fits in no single root.

## Method and results

| Trial | Result |
| --- | --- |
| A valid and a revoked token polled two coordinators through 9 phases, with 5 workers and 3 members of etcd | The revoked token got no 200 in 7,492 requests of both |
| Of those: a failover with 1 worker left, and one after the restart of each member | The valid token was served within 2.5 s, with `failure_timeout` 2 s |
| A restart of all members | 503 until 3 workers had registered |
| All volumes restored, with only the worker that had missed the revocation, then a failover, then a worker that knew it | 503 throughout |
| 25 concurrent sorts and exports under 10 job IDs, while the leader was killed or paused 5 times | All succeeded with the expected bytes. No worker was declared lost |
| 48 exports, plain and gzip, to 2 or 3 unequal roots, down to 1.03 times the data's size in all | All succeeded in up to 8 files, with the expected bytes and no other file |
| The five refactored benchmark modules, on small inputs | They ran, except as below |

## Findings

| Finding | Fix |
| --- | --- |
| A catalog that was replaced under another prefix, by a restore or an adoption, accepted its old tokens through one worker that had died with its leader | A new catalog writes a random epoch outside all prefixes, which counts as a restart of every member |
| Any worker that was reinstalled under its name had the same effect, however much later | A worker that knows no leader does not count as one that was live |
| Two tests waited for workers to be listed as down, to outlast the failure timeout. A new leader lists them so at once | They wait until the leader has compared etcd's start times, which it now logs. The failover test had a race with that comparison too |
| `lookup_benchmark.py` divided by zero for less than 4 MB on a node | It writes at least one chunk |

The tests of a worker that has missed a restore reset the epoch, so that they still cover a restore into another etcd. That case stays a
[known issue](../docs/known-issues.md), and the runbook now says to stop the old etcd. The other changed tests of this area are as strict as before.

## Not checked

- A snapshot of a virtual machine with its memory restarts no process, so by the code one worker that has missed a revocation then suffices. It is in the known issues.
- A job with more than 100 events, and the short attempt at a standby on a congested network, were read and have unit tests, but were not run on a cluster.
- Divided exports of CSV and Parquet.
