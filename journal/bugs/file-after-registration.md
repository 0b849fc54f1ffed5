# A file that was finished during a registration stayed

**Found by.** `FaultHistoryTest`, with seed 7139 on the two-hop route.

**Symptom.** A worker returned with a running round after twelve datasets had been abandoned or removed, and the history
ended with a leftover.

**Cause.** The simulation's model was incomplete. An inventory lacks unfinished files, so a real worker reports each
dataset that gains a file in its heartbeats, and gets its tombstone then. The simulated workers did not. They relied on
the eight newest tombstones, which the leader repeated at each registration.

**Fix.** The simulated workers report `changed_datasets`, and the leader repeats no tombstone without such a report or an
inventory. The first fix had only raised the number to 64.

**Cost.** None.

**Tests.** `PromisesHoldAndEveryRecoveryPathRuns`.
