# C-7: a repeated job ignored an unfinished writer of its input

Independent testers, which are models, found it in release 0.4.1 (parts: jobs).

**Symptom.** After a correction, two merges were repeated with `--detach`. The second returned its old success at once,
and kept the wrong records.

**Cause.** The check of a result compared only the current generations.

**Fix.** A result is outdated if a new attempt would depend on an unfinished writer. It is also outdated if a remembered
later job had replaced an input that has since been removed.

**Cost.** Without `--retry-failed`, the repetition exits with 3 even if that writer fails later.

**Tests.** `test_name_order.py`: `test_repeated_job_reads_the_result_of_an_unfinished_writer`; `test_job_identity.py`:
`test_repeated_sort_is_outdated_by_an_input_that_was_replaced_before_its_removal`.
