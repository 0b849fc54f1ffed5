# A review of the data path of 0.4.0

## Problem

The changes between de27841 and a3b746e to `src/worker`, `src/storage`, `src/sort`, `src/exchange` and `src/io` had not been
reviewed. They were read for errors that lose data, hang or give wrong results.

## Findings

**Stripes went to a finished file.** `StripedPartitionWriter::start_new_files` finishes all files, and replaces their
candidates. It kept a candidate on other workers' disks if one of its replicas had failed, so as not to try that disk again.
That is harmless with one replica, because a candidate without any is never chosen. With two replicas, the candidate
competed with all others that had lost a replica too, and could receive stripes after its checksums were final. In a
test, the last replica then failed with `size=100100 has only written_bytes=8699904`. If the file had already been synced,
it would have been shorter than its record count. This needs offloaded output, a lost worker, and a member with several
key ranges. Such a candidate is now retired, and is not added again.

**The sampler treated shares as slow files.** `SourcePolicy` still had a case from the time when the threads of a disk
rebuilt shares. With a slow disk, it made the sampler repeat reads of a share without urgency. It was deleted.

**Lookups on a hung disk blocked those on the other disks.** Lookups bypass `SlowDiskGate`, and all disks shared one
reserve of 480 KiB and one queue for it. The reserve held two of the largest lookups. In a test with a full arena and nine
lookups of 224 KiB on a hung disk, a lookup on the other disk waited until the hung disk failed at `io_timeout`, 60 s. Each
disk now has its own queue, a reserve of 240 KiB, and an equal share of the limit on borrowed memory. The whole test
(`LookupsOfAHungDiskLeaveMemoryForLookupsOfTheOtherDisks`) then takes 0.17 s instead of 68 s.

- The reserves lie outside the arena, so a worker may use 240 KiB more for each disk after its second: 480 KiB with four
  disks, and 5.2 MiB with 24. The planner's process overhead does not depend on the disk count, and was not raised. The
  pages become resident only if lookups arrive while the arena is full.
- While the arena is full, one disk serves one of the largest lookups at a time instead of two. That was not measured.
- Two alternatives were rejected without a measurement. `SlowDiskGate` closes only once a read is overdue, when two lookups
  may already hold the reserve. A quota for each disk in a shared reserve keeps the size constant, but fails with two hung
  disks, and small lookups can fragment the remainder.
- 0.4.0 measured a 99th percentile of 1.31 s for lookups with one disk 10 times slower, against a target of 1 s. That was
  not measured again. At one lookup per second, two rarely hold the reserve of one worker at once, so the likely cause is the
  slow disk's own service time, which this change does not shorten.

## A suspicion that was wrong

The writer of each part of a rebuilt file reports success, even if the target has restarted between two parts and has no
file. The review concluded that a repair could record such a replica, because no confirmation follows its last attempt.

The first statement is true (`ConfirmationFailsIfTheTargetHasRestartedBetweenSuccessfulParts`), but the conclusion is not:

- **A repair never writes parts.** `plan_rebuilds` divides a file only if it is given `generate_write_id`, and `RepairJob`
  does not pass it, in 0.4.0 either. The writer of a whole file succeeds only after the target has synced it, and a restart
  fails the target's count of written bytes. `RepairDoesNotRebuildAFileInParts` fails if the repair passes that argument.
- **`PreCommit`, the only user of parts, succeeds only after a confirmation of all replicas.** It rebuilds the missing file
  again (`RebuildsAFileAgainWhoseTargetHasRestartedBetweenItsParts`), and fails the job if that happens in every attempt
  (`FailsIfTheTargetRestartsBetweenThePartsOfEveryAttempt`). Both tests fail if the confirmation is removed.

The code was therefore not changed. The reply to the last part could say that the file is complete, but that would add a
field to the protocol and to each layer of the writer, and the confirmation would still be needed for lost holders.

## Unused and repeated code

A search of `src/` for names that are only declared, for protocol fields that are never read or written, and for three
equal consecutive lines found two unused accessors, which were deleted, and no repetition that deserved a function. The code
can become much smaller only by giving up a mechanism.
