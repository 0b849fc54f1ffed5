# `generate --parity` failed beside another job's reservation

**Found by.** An independent tester of the fixes for jobs, which is a model.

**Symptom.** `generate --parity` wrote its records, and then exited with 3 for lack of space, although another job had only
reserved that space.

**Cause.** Its admission reserved the parity only if it had to keep rack protection. Only the admission can wait for space.

**Fix.** It always reserves the parity.

**Cost.** It holds that space while it writes the records.

**Test.** `test_generate_waits_for_the_reserved_space_of_its_parity` fails without the fix.
