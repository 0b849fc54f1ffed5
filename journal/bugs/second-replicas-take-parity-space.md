# The second replicas of `put --parity` took the space of the parity

**Found by.** An independent tester, which is a model, in the fix of [K21](k21-transfers-without-retries.md). No release has it.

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

**Third fix.** A tester of that fix, which is a model, made puts give up their second replicas for a stream of one record, and for
a job that was refused all the same. A stream no longer adds a margin for a put that has a reservation, and a job asks only if the
release could end its shortage. The tests are `test_stream_of_one_record_leaves_the_second_replicas` and the one after it.

That shortage at first included the reservations of other jobs, so a job that needed both was refused. Ignoring them gave each job
that only waited for a reservation a shortage of 0, and an independent tester of that change, which is a model, saw a needless release
and then a failed put. They are now ignored only for a job that does not fit alone
(`test_job_that_waits_for_a_reservation_leaves_the_second_replicas` and the test before it).

The same tester damaged the first replicas before a release, which then deleted the intact ones. The holder now opens each first
replica, and reads them for up to 10 s. A file whose check fails keeps both (`test_release_keeps_the_intact_replica`).

**Cost.** A release takes up to 10 s longer. Concurrent puts reach the limit sooner. One whose parity cannot fit fails up to `read_lease_ttl` later. A put that has
given up its second replicas fails if it loses finished files, as on 0.4.1.

**Open.** A put keeps its second replicas once its encoding has begun, which may be reading them, and those of the files that
an earlier leader has allocated. Beyond the sixth, finished files have one copy: no redundancy exists without space for it.
A corrupt first replica that the 10 s do not reach still fails the put, as it does on 0.4.1. Reading a sixth of the disks would take
far longer than a job waits for the space. That test has an expected failure for it.

**Tests.** The first five in `test_parity_ingest_faults.py` fail without the fixes.
`test_put_on_small_disks_survives_the_loss_of_finished_files` and `test_new_leader_releases_second_replicas` are expected failures.
