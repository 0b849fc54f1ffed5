# K19: A slow worker could not be left out on nearly full disks

**Found by.** An earlier independent check; see independent-check-0.4.0.md.

**Symptom.** A sort with just its reservation free waited for a worker with a slow link.

**Cause.** Leaving the worker out required room for yet another loss, which the admission had not reserved.

**Fix.** An admitted sort needs room only for the round without that worker. The runs and the output of the running round count
toward that room. A first version counted them only when it ended the round, and the next round took the worker back.
The planning of that round therefore counts the discarded runs too.

**Cost.** The slow worker takes the place of one of the losses for which the sort has room.

**Tests.** `test_slow_worker_is_left_out_although_the_runs_fill_the_disks`, and in the simulation
`SlowMemberTest.ReservationSufficesToLeaveAWorkerOut`, whose scenario asserted the opposite before.
`WorkerStaysIfTheOthersLackSpace` and `WorkerLeavesIfTheOthersHaveJustEnoughSpace` differ by one byte on each disk.

**Failed.** The chaos combination `full_disks` got its slow link of 300 kB/s back, then failed `check_termination`, and the link
was blamed. It failed again with 3 MB/s, and its short form slows no link at all. The cause of that failure was
[a job that waited for a put behind it](job-waits-for-a-put-behind-it.md).

An earlier long run had a repair of 126 s. Deadlines had preempted it over a dozen times, which now happens once at most.

**Open.** With 300 kB/s and 16 faults, seed 2 passes, and seeds 0 and 1 fail `check_termination`. Both had a slow link and a slow
disk at once, and no repair held them up.

- Seed 0: a merge kept the slow worker, and took 98 s, although its round continued through three failovers. The others probably
  lacked the space, since the next two merges were refused for it.
- Seed 1: a merge left the slow worker out, but had finished output there. Two failovers restarted the encoding of
  its parity, which then took 31 s. Each new leader also preempted it again for a job that lacked space, because a leader
  learns of that shortage only by starting the job.

Storing the progress of an encoding was not tried. `full_disks` keeps the 3 MB/s of 0.4.1, and the slower link is in
`test_history_is_exact_over_a_very_slow_link_despite_failovers`, which excuses only late jobs. `test_new_leader_continues_an_encoding` is the expected failure.
