# `nodes retire` ended only 15 s after an interrupt

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** After SIGINT or SIGTERM, a retirement that waited for a reader ran on for 15 s, and then exited with 5.

**Cause.** Its repair had installed the signal handler, but the loop that follows ignored the stop token.

**Fix.** The loop checks the token, and exits with 5 and a message that the worker keeps draining.

**Cost.** None.

**Test.** `test_interrupt_ends_a_retirement_that_waits_for_a_reader`.

**Residue.** An independent tester of this fix, which is a model, saw that without a leader the command still takes the 15 s, and exits
with 5 without the message. The loop checks the token only between its requests. This is no regression. No fix was tried, because it was found too
shortly before the release. `test_interrupt_ends_a_retirement_without_a_leader` in test_drained_state.py is an expected failure that is not strict.
