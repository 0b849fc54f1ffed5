# One root without search permission failed every export

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** `export` exited with 1 after 8 attempts, and `unexport` left the files in that worker's other roots.

**Cause.** The directory was resolved for all roots at once, after the check that skips an unusable one.

**Fix.** That check also resolves the directory below its root.

**Cost.** One more lookup for each root and step.

**Test.** `test_root_that_a_worker_may_not_enter_is_skipped`.
