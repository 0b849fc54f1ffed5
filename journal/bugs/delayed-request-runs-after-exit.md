# A delayed request ran after its client had exited

**Found by.** An independent tester of the core, which is a model. Release 0.4.1 has it too.

**Symptom.** One connection of a client lost its packets for 10 s. The client repeated its request on another, and exited. The first
request then arrived, and replaced a dataset that a later `put` had written, or drained a worker again.

**Cause.** The client closed the socket normally, so its kernel went on retransmitting. A `submission_id` fences only a request that
has created a job, and not one that was refused or found its job current.

**Fix.** The sockets of requests that change something have `SO_LINGER` 0, so closing them discards what is unsent.
`TCP_USER_TIMEOUT` was rejected: it starts at the first retransmission, and so ends later than the client's own timeout.

**Cost.** Those connections end with a reset.

**Open.** A request that has left the client's machine can still be delayed by a proxy, or on its way from a standby to the leader.
No fix was tried. The leader cannot tell its age without a common clock. Otherwise it would have to commit the ID of every request,
including those that it refuses, or hand out a ticket for each, which changes the API.

**Tests.** `test_kernel_does_not_retransmit_a_request_after_its_timeout` fails without the fix.
`test_request_that_a_proxy_delays_does_not_undo_a_later_command` is the expected failure.
