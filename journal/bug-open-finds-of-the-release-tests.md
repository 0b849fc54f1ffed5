# Open finds of the last tests of 0.5.0

Independent testers, which are models, found these in the last fixes. No fix was tried, and none has a test in this repository.

| Find | Likely cause |
| --- | --- |
| A part that was restored in place is deleted, in 3 of 20 runs, if `_SUCCESS` has a second link and a staging directory is left | `may_be_restored_since` ignores the ctime beside any staging directory. It should compare the inodes of the two markers |
| One holder with a lost root blocks a missed `unexport --older-than` | `ExportLedger::start_task` chooses the reference workers of all exports by one `retry_count`, which has no limit |
| A shared root keeps a removed export after its outage, in 3 of 5 runs | Only the last writer of `_SUCCESS` has reported its final ctime |
| `/dev/fd/N` of a file that was written through that descriptor is refused | Its offset is taken for consumed input |
| A `put --replicas 3` was refused once, at a load average above 100 | Four of six workers had not registered within `failure_timeout` of 3 s after a failover from a paused leader. Why is unknown |
