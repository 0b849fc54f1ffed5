# A sort did not notice the return of its removed imported input

**Found by.** An independent tester of the core, which is a model.

**Symptom.** After `rm` of its input, a sort waited for a missing import root until `input_wait_timeout`, although the root
had returned.

**Cause.** The periodic check of imported files covered only the datasets that have a name, so nothing cleared the mark.

**Fix.** It covers every generation that still exists.

**Cost.** None known.

**Test.** `test_sort_notices_the_return_of_the_root_of_its_removed_input` in test_unnamed_generations.py.
