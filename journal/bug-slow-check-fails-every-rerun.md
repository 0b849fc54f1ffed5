# A listing of over 60 s made every rerun exit with 5

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** An import root delivered 20 files per second, and had 1,500. The nightly script succeeded once, and each rerun exited with 5.

**Cause.** The leader answers 503 while workers check an earlier result. The client counted that against `retry_timeout`, and its next
run began a new check.

**Fix.** That answer has the field `is_check_pending`, and the client then repeats its request to the same coordinator.
Probing the others first could let the result expire each time. Restarting the timeout instead was rejected:
a slow check that always fails would be repeated forever.

**Cost.** A rerun waits, without a message, for as long as its check does, also for memory that a sort holds. After `retry_timeout`, a failover
during the check still gives 5.

**Tests.** `test_rerun_waits_for_a_check_that_outlasts_the_retry_timeout` in test_copied_import_reruns.py, and
`ApiClientTest.PendingCheckOutlastsTheRetryTimeoutButItsFailureDoesNot`.
