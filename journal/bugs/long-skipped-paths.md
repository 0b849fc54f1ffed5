# A commit stores megabytes of skipped paths

**Found by.** An independent tester, which is a model, as a lead.

**Symptom.** A job's status kept 100 paths of up to 64 KiB each.

**Cause.** Only their number was limited.

**Fix.** Each listed path is cut after 1,024 bytes.

**Cost.** None.

**Test.** `test_skipped_paths_of_a_commit_are_shortened` in `test_untrusted_input.py`.
