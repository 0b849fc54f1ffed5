# B-12: One dataset or a queued scrub stopped all repairs

**Found by.** Independent testers of storage and of jobs, which are models.

**Symptom.** A malformed imported line, a hung import root or a scrub of low priority left other datasets degraded for
ever.

**Cause.** A permanent failure of a task ended the whole job, which always began with the same dataset. No automatic
repair was submitted while any repair existed, and all datasets shared one backoff.

**Fix.** A failed task fails only its dataset. An automatic repair names the datasets that need it, each with its own
backoff. It is submitted beside a scrub, and a scrub that is reading returns to the queue for it (`scrub_interrupted`).
The check of a hung root ends after `io_timeout`, by the fix of E-4.

**Cost.** An interrupted scrub reads its current dataset again.

**Tests.** `test_malformed_import_fails_only_its_own_repair`, `test_queued_scrub_does_not_prevent_a_repair` and
`test_running_scrub_is_interrupted_by_a_repair` in test_repair_progress.py, and
`test_hung_import_root_fails_only_the_repair_of_its_dataset` in test_hung_file_systems.py.
