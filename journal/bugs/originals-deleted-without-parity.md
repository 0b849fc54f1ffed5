# A repair without room for parity deleted the original files

**Found by.** An independent tester of the core, which is a model.

**Symptom.** On nearly full disks, two workers were down for longer than `repair_delay`. The repair rebuilt both of their
columns on the one worker with room, and could not encode new parity. When they returned, their intact files were
deleted, and the dataset had `SURVIVES` 0. A drain likewise lowered it from 2 to 1.

**Cause.** A copy superseded its original as soon as the file had one other replica, wherever the other columns of its
group were.

**Fix.** While the parity is weaker without them than the workers allow, the replicas on draining workers, and on workers
or disks that may return, stay listed. After a return or an undrain, the copies are the redundant ones.

**Cost.** Such a worker does not become `drained` until there is room for the parity. Nor does one that has files of an
unavailable dataset with parity.

**Residue.** Two more testers found that "the workers allow" counted only those that accept data. A drain of five of six
workers gave `SURVIVES` 0, and an outage of two of four cost a parity for good. While too few failure domains accept data,
the originals now stay listed, and a drain keeps the old parity. Such a worker stays `draining`. On full disks, it takes
two repairs after a return: one frees the space of the copies, and the next encodes.

**Regression.** An independent tester of that fix, which is a model, found that a rebuilt partition still belonged to the dead
worker, because the original is listed first. No live worker's `.local` had it. The order cannot change, since the tolerance
of the parity and the choice of the redundant replica depend on it. So the mount now goes by the latest copy of a file with parity,
and a repair drops an unreachable copy whose original is usable again. `manifest` omits the location on a removed worker if
the file has another. The tests are `test_rebuilt_partition_passes_to_a_live_worker_although_its_original_stays_listed` and
`test_partition_passes_back_to_its_original_if_the_copy_is_lost`.

**Tests.** test_repair_without_parity_space.py, and `test_drain_keeps_the_parity_if_too_few_failure_domains_stay`.

**Residue.** An independent tester of the fixes, which is a model, drained a worker, and lost the holders of two copies in turn.
The last copy kept the partition, although its worker was down. A repair now moves a usable copy to the end, provided that the
original is usable, so that the first usable replica stays the same. It deletes nothing.
`test_partition_of_a_draining_worker_stays_on_a_live_worker` fails without that.
