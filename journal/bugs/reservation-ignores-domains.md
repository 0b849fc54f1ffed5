# A reservation does not cover a lost failure domain

**Found by.** A tester of the fixes, which is a model.

**Symptom.** With nine workers in three domains and 1.02 times the reserved space, a sort ran out of space after one
domain was lost.

**Cause.** `count_survivable_losses` counts workers and racks only.

**Fix.** Each worker reserves what it needs after the largest domains other than its own are lost, as many as the input
survives, up to two. That includes the parity and the replicas that the remaining domains give it.

**Cost.** A cluster of few domains needs as much free space in relation to its data as one of that many workers.

**Tests.** `test_admitted_sort_has_space_after_the_loss_of_a_failure_domain`.
