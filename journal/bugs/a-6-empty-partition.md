# A-6: An empty partition had no worker

**Found by.** Independent testers of the sort's core and of the connectors, which are models.

**Symptom.** `--partition-like` moved a partition that had been empty to another worker, without an event. No worker's
`.local` listed an empty partition.

**Cause.** A partition's worker was derived from its files.

**Fix.** An empty partition stores the worker of its reference as `assigned_worker`.

**Cost.** Datasets of earlier releases lack the field. Sorting them again with `--partition-like` their original
reference adds it.

**Tests.** test_empty_partitions.py, both tests of which fail on 0.4.1.
