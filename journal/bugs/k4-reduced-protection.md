# K4: Output was confirmed with less protection than requested

**Found by.** An earlier independent check; see independent-check-0.3.0.md.

**Symptom.** After a lost worker, output under a new name was confirmed with one parity. Two further losses before the
repair made it unreadable. An isolated worker left output with one copy.

**Cause.** The step before the commit required only one parity of such output, to save time.

**Fix.** It encodes both, and repeats that once if workers have returned meanwhile. A sort also [redoes the output of an
isolated worker](a-3-isolated-worker.md). Less protection remains, with an event, only if too few workers are up,
can reach each other or have room.

**Cost.** After a loss, the job waits for the encoding of the affected groups. With up to 16 failure domains that reads
the whole output, and with 400 about 4% of it.

**Tests.** `test_loss_in_the_second_pass_keeps_the_output_and_restores_its_parity` in test_parity_input_recovery.py and
`DelayedRepairTest.OutputHasBothParitiesWithoutARepair`. Both asserted the reduced parity before.
