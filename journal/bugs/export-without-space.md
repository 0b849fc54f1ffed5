# An export that could not fit failed midway

**Found by.** A comparison of the manual with the promise that a job is refused rather than run partially.

**Symptom.** The export filled its roots, which usually share the data disks, and exited with 1.

**Cause.** The coordinator did not know the space of the export roots.

**Fix.** In the step inspect, each worker reports the space of its roots by file system. A worker whose part does not fit
beside the reservations of other jobs writes nothing. If no writer is left, the job is refused. It reserves its space on
the disks until it has written.

The check is by bytes and by host. An export can still fail midway on a volume that several machines share, or if a file
fits no single root. Neither case was tried.

**Cost.** One `statvfs` for each root. An export is refused, not delayed, if other jobs have reserved the space.

**Test.** `test_export_writes_nothing_to_a_root_that_lacks_space` in test_export_checks.py. It does not cover the reservation.
