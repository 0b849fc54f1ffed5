# `nodes retire` ended only 15 s after an interrupt

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** After SIGINT or SIGTERM, a retirement that waited for a reader ran on for 15 s, and then exited with 5.

**Cause.** Its repair had installed the signal handler, but the loop that follows ignored the stop token.

**Fix.** The loop checks the token, and exits with 5 and a message that the worker keeps draining.

**Cost.** None.

**Test.** `test_interrupt_ends_a_retirement_that_waits_for_a_reader`.
