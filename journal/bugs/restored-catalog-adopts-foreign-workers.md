# A restored catalog adopts the workers of another cluster

**Found by.** An independent tester of the operator's tools, which is a model. It was a regression of
[the adoption of newer workers](restore-forgets-newer-worker.md).

**Symptom.** Any time after a restore, a replacement disk that a larger cluster had used added all workers of that cluster as
down. `import` failed until each was removed.

**Cause.** A catalog counts as restored for good, and took the list of any other catalog ID for that of its predecessor.

**Attempt, undone.** Once most workers had registered, the leader adopted only from a list that had one of its members, by name and
membership ID. A tester of that change, which is a model, showed that `import` then omitted a real worker with exit code 0. If every member of the
backup has been removed and added again, the true list has no common member either. A new worker that found its own name in a foreign list
also still caused the adoption.

**Open.** A needless adoption only fails a command, so the leader adopts from any list. Telling the lists apart needs an identity of the
cluster that survives a restore and a rotation of the credentials, and that the disks of earlier releases lack.

**Test.** `test_restored_catalog_adopts_no_worker_from_the_disk_of_another_cluster` is an expected failure.
`test_restored_catalog_adopts_a_newer_worker_after_all_members_were_added_again` fails with the attempt.
