# A job ID of 200 bytes could not be retried

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** `--retry-failed` exited with 2.

**Cause.** The limit of 200 bytes also applied to the generated `ID.2`.

**Fix.** It applies only to the ID that a client requests. The ID of an attempt can have 11 bytes more.

**Test.** `test_job_id_of_the_maximum_size_can_be_retried` in test_job_identity.py.
