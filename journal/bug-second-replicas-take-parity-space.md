# The second replicas of `put --parity` took the space of the parity

**Found by.** An independent tester, which is a model, in the fix of [K21](bug-k21-transfers-without-retries.md). No release has it.

**Symptom.** Of four concurrent puts of 100 MB on five disks of 200 MB, some failed for space after their upload. All succeed on
0.4.1. With one nearly full disk, a small put had no second replica, and failed when a worker died.

**Cause.** Each put took its own sixth of the free space, regardless of other jobs, and estimated that space from the fullest disk.

**Fix.** All puts share the sixth. The free space excludes reservations and the disks that a put would skip, and a stream checks it
at each allocation. A put whose parity lacks room waits up to `read_lease_ttl` for other jobs to release space.

**Failed attempt.** Streams showed their second replicas to other puts as a reservation. That counted written bytes twice, and
four streams that fit on 0.4.1 still failed.

**Second fix.** Second replicas were still deleted only at the publication, so a job that started during a put could fail for
space. A reservation that does not fit, or a stream that nears the end of the space, now makes all puts give them up. Each put
lists its complete files on the workers, and deletes the second replica of those that have both. The job waits for up to 30 s.
An import learns its size after its start, so it returns to the queue once. `DatasetCommand.discard` was of no use, because it
aborts the dataset's open writes.

**Cost.** Concurrent puts reach the limit sooner. One whose parity cannot fit fails up to `read_lease_ttl` later. A put that has
given up its second replicas fails if it loses finished files, as on 0.4.1.

**Open.** A put keeps its second replicas once its encoding has begun, which may be reading them, and those of the files that
an earlier leader has allocated. Beyond the sixth, finished files have one copy: no redundancy exists without space for it.

**Tests.** The first five in `test_parity_ingest_faults.py` fail without the fixes.
`test_put_on_small_disks_survives_the_loss_of_finished_files` and `test_new_leader_releases_second_replicas` are expected failures.
