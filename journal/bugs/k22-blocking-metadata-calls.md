# K22: A really hung disk blocked `open` and `ftruncate` outside its queue

**Found by.** The journal: [stalled disks](../stalled-disks.md) states it as a limit of the emulation.

Testers showed it as [E-4](e-4-hung-file-systems.md), which has the symptom, the cause, the fix and its cost.

**Test.** `test_sort_with_parity_does_not_wait_for_the_timeout_of_a_frozen_disk` sets `io_timeout` to an hour, so it passes
only if a blocked `open` stalls the disk. It fails on 0.4.1.
