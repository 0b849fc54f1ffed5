# A worker with an import root on a dead disk could not start

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** After one XFS had shut down, a restart exited with "cannot resolve .../incoming: Input/output error". A root
that hung blocked the start forever.

**Cause.** The configuration tolerated a root that could not be resolved, but `FileStore` resolved it again. Neither had a timeout.

**Fix.** Only the configuration resolves the paths, and it waits 10 s for each.

**Cost.** If the path of such a root has a symbolic link, the worker refuses its files until the next restart.

**Tests.** `test_worker_starts_with_an_import_root_on_a_dead_file_system` and `test_worker_starts_while_a_root_hangs` fail
without the fix.
