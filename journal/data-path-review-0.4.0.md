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

## Suspicions that were not changed

- The writer of each part of a rebuilt file reports success, even if the target has restarted between two parts and has
  no file. The coordinator confirms replicas after their copies, which finds that. Only the last attempt of a repair is not
  followed by that confirmation.
- Lookups bypass `SlowDiskGate`, and their reserve holds only two of the largest. While the arena is full, lookups on a hung
  disk could delay those on the worker's other disks. This was not reproduced.

## Unused and repeated code

A search of `src/` for names that are only declared, for protocol fields that are never read or written, and for three
equal consecutive lines found two unused accessors, which were deleted, and no repetition that deserved a function. The code
can become much smaller only by giving up a mechanism.
