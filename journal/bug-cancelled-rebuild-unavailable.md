# A cancelled repair leaves an intact partition marked as corrupt

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** A repair is cancelled just after a rebuild from unverified parity of 0.4.1. The dataset is `unavailable` until
the next repair, which starts after `repair_delay`.

**Cause.** The rebuilt files are listed with `is_corrupt`, which only the scan of their records clears.

**Open.** No fix was tried. Listing the files only after the scan was rejected: the leader lists needed surplus files by
itself, so after a cancellation they would be readable without that scan. Omitting the mark was rejected too: the earlier
read through parity may have used other columns than the rebuild, so it does not prove the written files.

**Tests.** `test_automatic_repair_checks_the_files_of_a_cancelled_repair`, and the expected failure
`test_cancelled_repair_leaves_the_dataset_available`.
