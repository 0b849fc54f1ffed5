# A job that waits for space loses its precedence

**Found by.** A tester of the fixes, which is a model.

**Symptom.** Later jobs of lower priority overtook a sort that waited for an upload. They took its space, or its
deadline did not preempt them. Release 0.4.1 refused such a sort at once.

**Cause.** The fix of A-7 lets later jobs pass, and `is_waiting_for_reservations` tests a counter that is never cleared.

**State.** Open. No fix was tried.

**Tests.** The expected failure `test_urgent_sort_keeps_its_precedence_while_it_waits_for_space`.
