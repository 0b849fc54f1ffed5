# A file that was finished during a registration stayed

**Found by.** `FaultHistoryTest`, with seed 7139 on the two-hop route.

**Symptom.** A worker returned with a running round after twelve datasets had been abandoned or removed, and the history
ended with a leftover.

**Cause.** An inventory lacks unfinished files, and only the eight newest tombstones were repeated. Real workers also
report new files in their heartbeats, which the simulated ones do not, so this was not shown with real processes.

**Fix.** The 64 newest tombstones are repeated.

**Cost.** Up to 56 more small messages for each registration.

**Tests.** `PromisesHoldAndEveryRecoveryPathRuns/two_hop`.
