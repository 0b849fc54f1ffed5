# K34: any writer could take the nightly job's ID

It was a documented limit.

**Symptom.** A team's own copy of the nightly script used the same ID for other datasets, and every run of the real
script was refused.

**Cause.** All jobs with one ID counted as attempts of one job.

**Fix.** Under `--retry-failed`, another client's job with another output and other arguments is unrelated, and the new
job gets the next free attempt ID. Separate IDs for each client were rejected: a merge that is repeated with another
token must still attach. Without `--retry-failed` the job is refused as before, because such a caller may pass its own
ID to `wait`, and would get the other job's outcome.

An independent check of this fix, by a model, showed that it had opened a way to lose an export. Another client's job
with the same ID and another spelling of the directory counted as unrelated, but the workers took it for a retry. They
replace an export without `--replace` only if the coordinator names its job, or if the ID and the dataset are both the
same.

**Open.** Without `--retry-failed`, the refusal stays. Letting `wait ID` and `cancel ID` prefer the caller's own job was
considered, and not built. One ID would then name two jobs: a monitor with a third token would report the other client's
success for a job that has failed, and an administrator could not cancel the other job. That trades a refusal for a
wrong answer. `test_job_id_of_another_client_does_not_refuse_a_job_without_retries` is an expected failure.

**Cost.** None.

**Tests.** `test_job_identity.py`: `test_job_id_of_another_client_does_not_refuse_the_nightly_job`,
`test_retry_keeps_the_export_of_another_client_with_the_same_job_id`.
