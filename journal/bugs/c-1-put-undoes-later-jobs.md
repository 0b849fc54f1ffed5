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

In the first version, a publication rewrote the record of each job that was queued on its name. With 900 queued merges,
the first 100 took 20.4 s, against 2.4 s on 0.4.1. A job whose binding equals that of the previous job with its output
now stores only that fact, and a new leader copies the binding. The 100 merges then took 3.4 s. Each was measured once,
on a shared machine. The first version also did not store the bindings that it had given to a job of 0.4.1, so a second
failover could look for a deleted generation.

**Cost.** A put that a later job overtakes exits with 3. A publication rewrites the record of each queued job that only
reads its name.

**Tests.** `test_name_order.py`: `test_slow_put_does_not_undo_a_later_job`,
`test_put_of_a_killed_client_does_not_undo_a_later_put`; `StoredJobTest`; `QueuedMergeTest`;
`test_chaos_contention.py`.
