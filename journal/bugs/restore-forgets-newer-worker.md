# After a restore, import omits a newer worker that is down

**Found by.** An independent tester, which is a model, in the part `operator`.

**Symptom.** `import` exited with 0 with 6,000 of 9,000 records.

**Cause.** Only the catalog listed the workers, and the backup was older than one of them.

**Fix.** Every worker stores the names of all workers in `leader.json`, and reports them when it registers. The leader
of a restored catalog adds the unknown ones as down.

A tester of this fix, which is a model, found two faults. An adopted worker has no rack, which turned the rack rules off for
all datasets, so `has_racks` ignores it. And a leader of an empty catalog overwrote the lists before the restore, so a worker
keeps the names that a new catalog lacks. `test_restore_before_workers.py` shows both.

A worker that had missed a `nodes remove` still brought that name back, as did the names kept from a previous catalog. Each
membership now has an ID. The catalog records the IDs that it has removed or has declined to adopt, and a restore skips them.
A worker that joins again gets a new ID, but one that is merely newer than the backup keeps its own. The same test file shows both cases.

A worker whose disks were all replaced after the backup was taken for another machine. The record now has the IDs of the worker's
former disks. At its address, disks that no worker has had, and that know its membership ID from the previous catalog, are its own.
A tester of that fix passed off the disk of a removed worker as such a disk, and `import` omitted files. The disks must therefore list only
members whose disks the catalog knows (`test_disk_of_a_removed_worker_is_another_machine_after_a_restore`).

**Open.** If a worker has joined since the backup, the disks could be its own, so `nodes undrain` is still needed. That is an expected failure.

**Cost.** One list of names in each registration. One small catalog key for each removed worker, which stays.

**Test.** `test_import_after_a_restore_needs_a_newer_worker_that_is_down` in `test_worker_identity.py`.
