# C-4: two puts with one ID and different records both exited with 0

Independent testers, which are models, found it in release 0.4.1 (parts: jobs, history, connectors).

**Symptom.** A second client attached to a put, and requested the commit first. The first client also exited with 0,
although its records were not stored.

**Cause.** The coordinator ignored a second commit request, and only a client that had attached compared fingerprints.

**Fix.** The coordinator compares the tally and the fingerprint of every further request, also after the job has
succeeded, and refuses a difference without failing the job. That first fix was incomplete. In 1 of 12 runs, the new
contention workload found a submitter whose request was sent again after a failover, and which got its own job's success
without ever requesting a commit. Such a client sends the comparison too.

A later tester, which is a model, showed that a client that only compared its stream ignored `--expect-records`. It checks the
counts too (`test_repeated_put_of_a_stream_checks_the_expected_count`).

**Cost.** A finished put keeps about 40 more bytes in the catalog.

**Tests.** `test_exit_codes.py`: the three `test_submitter_of_a_put_is_compared_*`; `test_chaos_contention.py`.
