# The second replicas of `put --parity` took the space of the parity

**Found by.** An independent tester, which is a model, in the fix of [K21](bug-k21-transfers-without-retries.md). No release has it.

**Symptom.** Of four concurrent puts of 100 MB on five disks of 200 MB, some failed for space after their upload. All succeed on
0.4.1. With one nearly full disk, a small put had no second replica, and failed when a worker died.

**Cause.** Each put took its own sixth of the free space, regardless of other jobs, and estimated that space from the fullest disk.

**Fix.** All puts share the sixth. The free space excludes reservations and the disks that a put would skip, and a stream checks it
at each allocation. A put whose parity lacks room waits up to `read_lease_ttl` for other jobs to release space.

**Failed attempt.** Streams showed their second replicas to other puts as a reservation. That counted written bytes twice, and
four streams that fit on 0.4.1 still failed.

**Cost.** Concurrent puts reach the limit sooner. One whose parity cannot fit fails up to `read_lease_ttl` later.

**Open.** Second replicas are deleted only at the publication, so jobs that start during a put find up to a sixth less free space.

**Tests.** The first three in `test_parity_ingest_faults.py` fail without the fix.
`test_second_replicas_of_an_open_stream_leave_room_for_a_later_put` is an expected failure.
