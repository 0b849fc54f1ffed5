# A scrub that deadlines kept preempting blocked the automatic repair

**Found by.** An independent tester of the fixes of repair, which is a model.

**Symptom.** On workers without a memory reserve, a job with a deadline every 2 s preempted a scrub 36 times in 75 s. A known
bad block of the scrub's current dataset stayed unrepaired, although `repair_delay` was 12 s.

**Cause.** No automatic repair started for the bad replicas of a dataset that a scrub was reading, because the scrub replaces them
itself. A scrub, however, can be preempted any number of times, and then begins its current file again.

**Fix.** That exception ends with the scrub's first preemption. The automatic repair can be preempted only once.

**Cost.** After a preemption, damage that the scrub finds can interrupt it once in each `repair_delay`.

**Test.** `test_preempted_scrub_does_not_block_the_repair_of_a_known_bad_block` in test_repair_trigger.py.
