# A repeated API submission without `submission_id` can report an outdated success

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** A repeated `import --parity` got 503, because a paused worker had not confirmed its files. A file on another worker
was corrected. The next submission returned the old job, and the dataset kept the old records.

**Cause.** A pending check belongs to a `job_id` and a `submission_id`. The client sets the latter, but the manual of the API did
not mention it. It now does.

**Open.** Without that field, a new submission has the same bytes as the retry that waits for a check. Starting a check for each
request was rejected without a trial: a request waits for 6 s, so a program of 0.4.1 whose listing takes longer would get 503
forever.

**Test.** test_api_resubmission.py, with an expected failure for requests without the field.
