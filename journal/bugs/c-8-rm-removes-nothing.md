# C-8: `rm` exited with 0, but the dataset stayed

Independent testers, which are models, found it in release 0.4.1 (parts: jobs, history).

**Symptom.** If a merge was published between the two requests of `rm`, the command printed the name as removed.

**Cause.** A `DELETE` with an outdated `dataset_id` had the same response as a removal.

**Fix.** The response lists what was removed, and `rm` starts again if that is nothing. That alone would remove a second
dataset after a lost response, so the request has an ID whose result the catalog keeps, as for
[C-12](c-12-expire-after-lost-reply.md).

**Cost.** That of C-12.

**Tests.** `test_exit_codes.py`: `test_rm_removes_a_generation_that_is_published_while_it_runs`.
