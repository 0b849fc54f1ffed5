# Each bad block that a scrub found restarted it

**Found by.** An independent tester, which is a model, while checking the fixes of repair and retirement.

**Symptom.** With three bad blocks, a scrub was interrupted three times and took 46 s. Release 0.4.1 took 14 s, and no
release had this bug.

**Cause.** Each finding triggered an automatic repair, to which a scrub gives way since the fix of B-12.

**Fix.** The dataset that a scrub is working on triggers a repair only if it has a replica on a failed disk, or on a
worker that is down or draining.

**Cost.** Bad replicas of that dataset are replaced only when the scrub has finished its current step.

**Test.** `test_scrub_is_not_restarted_by_the_damage_that_it_finds` in test_repair_trigger.py.
