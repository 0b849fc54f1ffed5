# `nodes retire` fails for a loss on another worker

**Found by.** An independent tester, which is a model, while checking the fixes of repair and retirement.

**Symptom.** The command exits with 1 although the worker becomes empty, if one of its datasets has lost a file
elsewhere. A repetition exits with 0.

**Cause.** It reports the outcome of its repair, which covers whole datasets.

**Fix.** A node's status has `dependent_datasets`: those that list the worker, or keep surplus files on it. If the repair
fails, the command repeats it without the unavailable datasets, and fails if that does. The unavailable ones fail it
only if one of them depends on the worker.

Ignoring the failure if `remaining_datasets` is empty did not work, because that list includes copies that only await
their deletion.

**Cost.** A second repair job after such a failure.

**Tests.** `test_retirement_succeeds_although_another_worker_has_lost_a_file`, and the two that follow it in
test_drained_state.py.
