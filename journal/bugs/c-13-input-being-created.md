# C-13: a job did not wait for an input that was being created

Independent testers, which are models, found it in release 0.4.1 (parts: history).

**Symptom.** After `generate raw --detach`, `sort raw sorted` exited with 4.

**Cause.** The submission required each input to exist.

**Fix.** An input may be pending without a generation. The job is validated when its wait ends. An independent check of
this fix, by a model, showed that a key was still checked against an older generation, if there was one.

**Attempt.** Ignoring validation errors while an input was pending also queued requests that no input makes valid, such
as `--replicas 1000`. Their failure then refused the valid readers behind them, as another such check showed. It was
reverted.

**Second fix.** A request that is invalid for the existing generations is validated again, with an empty, unsorted
dataset for each pending input. That has the record size of the other inputs, or the largest, unless all of its writers
are merges in place, which keep the size.

**Cost.** An invalid request whose input does not exist yet, or may yet make it valid, is reported
only when its wait ends.

**Tests.** `test_name_order.py`: `test_jobs_wait_for_an_input_that_is_being_created`,
`test_key_must_fit_only_the_awaited_generation`, `test_submission_is_rejected_only_for_what_no_queued_job_can_change`.
`test_queued_job_interference.py`:
`test_invalid_request_behind_a_writer_does_not_refuse_a_later_export`.
