# A shared root keeps a removed export after its outage

**Found by.** An independent tester of the exports, which is a model.

**Symptom.** A root that all workers share was offline during `unexport`, which exited with 1. After the root's return, its part stayed in
3 of 5 runs. Another `unexport` removes it.

**Cause.** Each worker writes the shared `_SUCCESS`, and only the last one reports its final ctime. The others take that ctime for a
[restore in place](restored-export-copy-deleted.md), and keep the part. If one of them ends its cleanup first, the last writer asks it, and
takes the part for a restore too.

**Open.** Two fixes were considered, and not built, because each deletes data that stays today.

| Fix | Why not |
| --- | --- |
| Give each worker the latest ctime of those that share a directory with it | A worker has one limit for all of its roots. Another machine's clock would raise it, and so hide a restore in its local roots |
| Count only a new copy on a reference worker as a restore | A restore in place on that worker would no longer protect the parts that the restore has skipped on others |

**Test.** `test_shared_root_is_cleared_after_its_outage` in test_export_restores.py is an expected failure. It depends on the order of the
writers, and so is not strict.
