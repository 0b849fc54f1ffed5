# A repeated API submission without `submission_id` can report an outdated success

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** A repeated `import --parity` got 503, because a paused worker had not confirmed its files. A file on another worker
was corrected. The next submission returned the old job, and the dataset kept the old records.

**Cause.** A pending check belongs to a `job_id` and a `submission_id`. Without the latter, a new submission has the same bytes as
the retry that waits for a check, so it got listings from before its arrival.

**Fix.** Such a request still waits for the earlier check, and accepts "outdated" from it. A success counts only after a second
check, which starts after the request's arrival. The request waits for that for up to 60 s. Giving each request only its own
check of 6 s was rejected, because a program whose listing takes longer would get 503 forever.

**Cost.** Without the field, a check that outlasts one request runs twice. One that outlasts 60 s, or the client's timeout,
never confirms the job; the error then asks for a `submission_id`. The command line always sets one.

**Test.** test_api_resubmission.py.
