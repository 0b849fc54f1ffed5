# K34: any writer could take the nightly job's ID

It was a documented limit.

**Symptom.** A team's own copy of the nightly script used the same ID for other datasets, and every run of the real
script was refused.

**Cause.** All jobs with one ID counted as attempts of one job.

**Fix.** Under `--retry-failed`, another client's job with another output and other arguments is unrelated, and the new
job gets the next free attempt ID. Separate IDs for each client were rejected: a merge that is repeated with another
token must still attach. Without `--retry-failed` the job is refused as before, because such a caller may pass its own
ID to `wait`, and would get the other job's outcome.

**Cost.** None.

**Tests.** `test_job_identity.py`: `test_job_id_of_another_client_does_not_refuse_the_nightly_job`.
