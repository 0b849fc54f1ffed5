# A restored catalog adopts the workers of another cluster

**Found by.** An independent tester of the operator's tools, which is a model. It was a regression of
[the adoption of newer workers](bug-restore-forgets-newer-worker.md).

**Symptom.** Any time after a restore, a replacement disk that a larger cluster had used added all workers of that cluster as
down. `import` failed until each was removed.

**Cause.** A catalog counts as restored for good, and took the list of any other catalog ID for that of its predecessor.

**Fix.** Once most workers have registered with the leader, it adopts only from a list that has one of its members, by name and
membership ID. A worker that is newer than the backup keeps its ID, so its own list qualifies. The workers of any other list are
recorded as removed, because the next registration reports both lists as one.

**Open.** Until most workers have registered with a new leader, it adopts from any list. If every member of the backup has been
removed and added again, the true list has no common member either, and ignoring it would let `import` omit a worker
silently. A needless adoption only fails a command. Nor can a list be told from the true one if a new worker finds its
own name in it, or if both clusters were upgraded from 0.4.1 and have a name in common, since those members have the ID 0.

**Cost.** One small catalog key for each foreign worker.

**Test.** `test_restored_catalog_adopts_no_worker_from_the_disk_of_another_cluster` in `test_restore_before_workers.py`. Its
case without a confirmed catalog is an expected failure.
