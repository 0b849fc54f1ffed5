# No repair started while the queue was full

**Found by.** A lead from a model that read the code. The test below reproduced it.

**Symptom.** With 1,000 unfinished jobs, the leader submitted no automatic repair.

**Cause.** The limit of the queue applied to repairs too.

**Fix.** A full queue accepts a repair without `--scrub` unless it holds one.

**Cost.** The queue can hold 1,001 jobs.

**Test.** `test_repair_starts_while_the_queue_is_full` in test_repair_trigger.py.
