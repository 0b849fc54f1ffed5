# A listing of over 60 s makes every rerun exit with 5

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** An import root delivered 20 files per second, and had 1,500. The nightly script succeeded once, and each rerun exited with 5.

**Cause.** The leader answers 503 while workers check an earlier result. The client counted that against `retry_timeout`, and its next
run began a new check.

**Open; a fix was undone.** The leader marked that answer, and the client kept asking. The slow listing then succeeded. But an independent tester
of the fix, which is a model, showed that two concurrent checks of 100,000 files each take half of a worker's memory, and wait for the rest. Only
`retry_timeout` ends that deadlock, so both reruns hung. A fix needs checks that take their memory at once, or a timeout for their progress.
A higher `retry_timeout` lets a slow listing end.

**Test.** `test_rerun_waits_for_a_check_that_outlasts_the_retry_timeout` in test_copied_import_reruns.py is an expected failure.
