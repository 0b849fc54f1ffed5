# A sort behind a queued writer of its input is validated with the default key

**Found by.** An independent tester of the queue's fixes, which is a model.

**Symptom.** Behind a queued `sort day day --replace --key 20:8`, a valid `sort day aligned --partition-like accounts` exits with 2.

**Cause.** `validate_pending_request` used an unsorted dataset for the pending input, and compared the default key. A pending
`group_prefix`, and records shorter than the default key, were refused in the same way.

**Fix.** Whatever the sort may inherit from a pending input gets the least restrictive value.

**Cost.** A real mismatch with `--partition-like` is then reported only once the input exists.

**Test.** `test_sort_that_inherits_the_order_of_a_pending_input_is_queued`.
