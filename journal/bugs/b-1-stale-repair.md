# B-1: A repair committed a stale manifest

**Found by.** Independent testers of storage, of jobs and of the operator's tools, which are models.

**Symptom.** A worker returned with its disks in another order while a repair ran. When the repair ended, the leader had
that worker delete all its files of the dataset, and `ls` could still show `healthy`. After a restore, a repair also
unlisted replicas that the leader had just found.

**Cause.** The repair copied the manifest once, and committed that copy after each step. That undid the corrected disk
indexes. The real locations then counted as surplus, and nothing checked that the listed ones existed.

**Fix.** `DatasetRepair` reloads the manifest at the end of each step, and applies only the result of that step.
`stage_placement` refuses any other `placement_version`. A confirmation that overlaps a change of the placement is
repeated.

Starting the dataset over on a version mismatch was rejected. It discards finished copies, and misses a target that
reorders its disks between its copy and the commit, which changes no version. Instead, the repair confirms all replicas
after each commit, and [a deletion needs its own confirmation](b-6-moved-disk.md).

**Cost.** One more round trip after each step of a repair.

**Tests.** `test_disks_are_reordered_during_a_repair` in test_moved_disks.py, which fails on 0.4.1.
`test_target_of_a_finished_copy_reorders_its_disks_before_the_commit` passes on 0.4.1 too, and guards the second case.
