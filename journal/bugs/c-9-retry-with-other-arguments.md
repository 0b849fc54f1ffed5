# C-9: `--retry-failed` with other arguments replaced a good dataset

Independent testers, which are models, found it in release 0.4.1 (parts: jobs).

**Symptom.** A put of another file with the ID of a successful put replaced its dataset without `--replace`.

**Cause.** The other file's size made the earlier job count as outdated.

**Fix.** Only a job's own arguments can outdate it. The same loss was possible for any kind of job once it was
forgotten, so a dataset's header stores a fingerprint of the command, which a retry of a forgotten job must match.

**Cost.** A put whose files and options have both changed needs a new ID.

**Tests.** `test_job_identity.py`: `test_retry_of_a_put_needs_the_same_files`,
`test_retry_replaces_the_result_of_a_forgotten_attempt_only_with_its_arguments`.
