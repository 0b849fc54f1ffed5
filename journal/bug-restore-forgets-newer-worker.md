# After a restore, import omits a newer worker that is down

**Found by.** An independent tester, which is a model, in the part `operator`.

**Symptom.** `import` exited with 0 with 6,000 of 9,000 records.

**Cause.** Only the catalog listed the workers, and the backup was older than one of them.

**Fix.** Every worker stores the names of all workers in `leader.json`, and reports them when it registers. The leader
of a restored catalog adds the unknown ones as down.

A tester of this fix, which is a model, found two faults. An adopted worker has no rack, which turned the rack rules off for
all datasets, so `has_racks` ignores it. And a leader of an empty catalog overwrote the lists before the restore, so a worker
keeps the names that a new catalog lacks. `test_restore_before_workers.py` shows both, and has an expected failure for the cost
below. Ending that cost needs the age of each list, relative to the backup, and was not tried.

**Cost.** One list of names in each registration. A worker that was down while another was removed can bring that name
back after a restore. `import` then fails until `nodes remove` is repeated.

**Test.** `test_import_after_a_restore_needs_a_newer_worker_that_is_down` in `test_worker_identity.py`.
