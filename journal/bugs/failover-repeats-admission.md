# A lost worker and a failover during sampling fail an admitted sort

**Found by.** An independent tester of the sort's fixes, which is a model.

**Symptom.** On 8 workers with 103% of the reservation free, a sort exited with 3: 83.5 MB required, 65.9 MB available.

**Cause.** A sort's progress was first stored when its ranges were chosen. Before that, a new leader admitted it again, on
the 7 survivors, and with room for two further losses.

**Fix.** The admission stores the progress, with `is_admitted`, and the reservation. Storing them with the next tick
would leave the same gap, only shorter. Storing them with the submission would start tasks for a job that is not durable.

**Cost.** A sort takes five catalog transactions instead of four.

**Test.** `test_sort_stays_admitted_through_a_loss_and_a_failover_during_its_sample`.
