# E-4: One really hung disk or root hung reads and failed sorts

**Found by.** Independent testers of storage and of the connectors, which are models. K22 had presumed it.

**Symptom.** With one frozen ext4 disk, a sort failed at `no_progress_timeout`, a `get` of two replicas hung, and `nodes`
showed no failure. A reader of a hung import root blocked the reads of managed files. A cancelled export to a frozen root
kept its memory, and the next sort failed.

**Cause.** Only transfers and syncs had deadlines, and the emulated `hang` blocks only those. Every other system call ran
on the thread that needed it: a task, one of a disk's two service threads, the only command thread, the heartbeat, or, for
`close`, the event loop. The emulation hid a second cause, because it returns when the disk is marked failed. A real
transfer keeps its buffer, the buffer keeps its pool, and the next task waits for that memory forever.

**Fix.**

- `CallQueue` runs these calls on threads of their disk or root. The caller can abandon a call, so its function owns its
  arguments. The deadline applies to each system call, so one function can walk 200,000 files. The queue closes files too.
- A read waits for its open without blocking a thread, so a sort can fetch the chunk elsewhere meanwhile.
- A call that changes directory entries is abandoned only when its disk fails, and the disk is scanned again only after the
  call has returned. So a late `rename` or `unlink` cannot overtake another.
- An overdue call can stall a disk. Deletions and closes cannot: one `rm` could otherwise stall many healthy disks at once.
- The memory of a timed-out transfer enters a `MemoryQuarantine`. Pools and arenas map new memory in its place.
- At the start, opening, attaching and scanning a disk are such calls too. While a hung disk hides whether it has a marker,
  the worker does not take itself for new, because it would then initialize the mount point of an unmounted disk.
- Each disk has its own command thread. The reads of one disk or root take at most half of the memory for transfers.

**Rejected, on paper.** A `FileSystem` wrapper that returns `ETIMEDOUT` would have needed no change at the call sites. But
several of them take any error for a missing file, and it cannot cover `close`. Mapping fresh pages over a hung read is
unsafe, because the kernel may not have pinned the old ones yet.

**Cost.** Each call costs two thread switches. A worker has one more thread for each disk, up to four more for each busy
disk, and up to eight for each busy root. Each import root has its own lookup reserve of 320 KiB.

With these threads and the release's larger program, a worker of 64 MiB reached 65.7 MiB in a spilling sort, against 63.8 MiB on
0.4.1. It now unmaps its code once it has started, and reached at most 63.2 MiB in six runs with three workers each (measured).

**Limits.** Writes to a hung disk can hold the memory for transfers until `io_timeout`. Limiting them as the reads are limited
was rejected on paper: the payload of a waiting write stays in its connection, and blocks the later requests of that peer.
Failing the writes above a limit instead needs a stall to tell a hung disk from a slow one. That takes 5 s, by which time they
have the memory, and it would fail an upload with one copy that survives such a pause today. During a sort, a few writes can
take the whole reserve of 4 MiB. A real fix grants memory for each disk before the sender transmits, which changes the protocol.
Emulation files are read without a deadline. An absolute glob with a wildcard above the roots lists those directories without a deadline.

**Tests.** `test_hung_file_systems.py` freezes ext4 and XFS images and pauses a FUSE daemon. `CallQueueTest` and
`MemoryQuarantineTest` cover the parts.

**Delay of the start.** With `io_timeout` at 6 s, a hung disk delayed the start by 16 s on an idle machine too: 10 s to resolve the
links in its path, and then 6 s to open it. That left 4 s of the 20 s in `test_worker_starts_while_one_of_its_disks_hangs`.
The resolution of a disk's path now also ends at `io_timeout`, so that start takes 12 s. The default of 60 s is unaffected.
`test_resolution_of_a_hung_disk_path_ends_at_io_timeout` fails without this.
