# C-11: a client exited with 1, 2 or 6 although its job took effect

Independent testers, which are models, found it in release 0.4.1 (parts: history, jobs, connectors).

**Symptom.** A repeated put failed if the job succeeded during its upload. A put that was interrupted during its commit
request, and any client that got two signals, exited with 6.

**Cause.** The client reported its own error without asking what had become of the job.

**Fix.** A job's status says whether its upload is complete. A client then only compares its records. After an upload
error it fetches the status, and only the submitter cancels the job, so a failing duplicate does not end another
client's put. An interrupt gives 6 only after a confirmed cancellation. A forced exit, and any error during the wait,
such as a revoked token, give 5.

**Cost.** A stream that was partly uploaded when another client completed the job cannot be compared, so its client
exits with 5. A put whose only remaining client has attached to it ends by its timeout if that client fails.

**Tests.** `test_exit_codes.py`; `test_chaos_contention.py`.
