# C-5: an ID such as `history.20270108` counted as an attempt of `history`

Independent testers, which are models, found it in release 0.4.1 (parts: jobs, history).

**Symptom.** Repeating the forgotten job that had created a history replaced it, with all later merges.

**Cause.** Attempts were recognized by the spelling of their IDs.

**Fix.** A dataset's header stores the requested job ID, and `job_identity.cpp` compares stored values. A new attempt
skips IDs that other jobs have. For a dataset of release 0.4.1, the job history and `contained_job_ids` tell an attempt
from another job.

An independent check of this fix, by a model, merged a feed twice by retrying under both `merge.2` and `merge`. A retry
that names an attempt, with its arguments, belongs to that attempt's job.

**Cost.** If release 0.4.1 has loaded a dataset as `ID.2`, and that job is forgotten, a retry of `ID` needs `--replace`.

**Tests.** `test_job_identity.py`: `test_dotted_id_is_no_attempt_of_its_prefix`,
`test_retry_keeps_the_dataset_of_a_job_with_a_dotted_id`, `test_attempts_and_jobs_with_dotted_ids_coexist`,
`test_retry_under_the_id_of_an_attempt_merges_once`; `StoredAttemptTest`.
