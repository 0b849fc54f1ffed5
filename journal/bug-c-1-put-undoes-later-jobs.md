# C-1: a slow put overwrote later, confirmed jobs

Independent testers, which are models, found it in release 0.4.1 (parts: jobs, history, connectors).

**Symptom.** A `put --replace` with a slow producer, or one that waited for memory after its client had been
interrupted, published after a later put or merge had exited with 0. Their records were gone.

**Cause.** A put bound no generation of its name, and its publication was not checked. An interrupt after the commit
request did not cancel the job.

**Fix.** Every job binds its output at submission, and publishes only over that generation. Only the publication of an
earlier job advances the binding, in the same transaction, so overlapping puts that end in their order all succeed. Each
scheduling pass refuses the jobs that can no longer publish. The submitting client cancels its put on an interrupt at
any step. Unfinished jobs of release 0.4.1 get their bindings when a leader loads them.

**Cost.** A put that a later job overtakes exits with 3. A publication rewrites the record of each job that is queued on
its name. With 900 queued merges, one took 0.28 s instead of 0.08 s, measured once on a shared machine.

**Tests.** `test_name_order.py`: `test_slow_put_does_not_undo_a_later_job`,
`test_put_of_a_killed_client_does_not_undo_a_later_put`; `StoredJobTest`; `test_chaos_contention.py`.
