# C-13: a job did not wait for an input that was being created

Independent testers, which are models, found it in release 0.4.1 (parts: history).

**Symptom.** After `generate raw --detach`, `sort raw sorted` exited with 4.

**Cause.** The submission required each input to exist.

**Fix.** An input may be pending without a generation. The job is validated when its wait ends. An independent check of
this fix, by a model, showed that a key was still checked against an older generation, if there was one; that check is
deferred too.

**Cost.** An invalid key in such a job is reported only then.

**Tests.** `test_name_order.py`: `test_jobs_wait_for_an_input_that_is_being_created`,
`test_key_must_fit_only_the_awaited_generation`.
