# A put never used a worker again after one failed call

Independent testers, which are models, found it in release 0.4.1 (parts: clients).

**Symptom.** A rolling restart failed a put with two replicas, although only one worker was down at a time.

**Cause.** New files left an unreachable worker out, and only a successful call cleared that state.

**Fix.** The client probes the workers that it leaves out, with each new file and each keep-alive.

**Cost.** None.

**Tests.** `test_put_faults.py`: `test_put_uses_a_worker_again_after_its_restart`.
