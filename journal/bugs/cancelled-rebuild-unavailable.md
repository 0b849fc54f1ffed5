# A cancelled repair leaves an intact partition marked as corrupt

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** A repair is cancelled just after a rebuild from unverified parity of 0.4.1. The dataset is `unavailable` until
the next repair, which starts after `repair_delay`.

**Cause.** The rebuilt files are listed with `is_corrupt`, which only the scan of their records clears.

**Failed attempt.** The rebuilt partitions got `has_wrong_parity` instead, which makes the next repair scan them, but leaves them readable. The expected failure then passed,
as did the other tests of its file. It was discarded, because readers would get records that nothing has checked. The scan before the rebuild does not prove them: if it
takes the column with the misplaced unit for an erasure, as it does for a slow disk, it gets the right records, while a rebuild that reads this column writes wrong ones.

**Open.** Listing the files only after the scan has the same flaw, and was not built. The leader lists needed surplus files by itself, so after a cancellation they would be
readable without that scan. It cannot omit them, because it cannot tell them from the original files on a disk that has moved. The dataset therefore stays unreadable until `repair`.

**Tests.** `test_automatic_repair_checks_the_files_of_a_cancelled_repair`, and the expected failure
`test_cancelled_repair_leaves_the_dataset_available`.
