# A reservation does not cover a lost failure domain

**Found by.** A tester of the fixes, which is a model.

**Symptom.** With nine workers in three domains and 1.02 times the reserved space, a sort ran out of space after one
domain was lost.

**Cause.** `count_survivable_losses` counts workers and racks only.

**State.** Open. No fix was tried.

**Tests.** The expected failure `test_admitted_sort_has_room_after_the_loss_of_a_failure_domain`.
