# E-9: The timeouts of paused clients, and of a mount's consumers, added up

**Found by.** An independent tester of the connectors, which is a model.

**Symptom.** A small `get` waited 11 s for each paused download. Without a coordinator, the tenth consumer of a mount got its
`EIO` after ten times `retry_timeout`.

**Cause.** A worker saw that a client was paused only once it held memory, so the freed memory went to the next paused one.
The kernel sends the lookups of one directory one at a time, and each began a timeout of its own.

**Fix.** Each request carries an ID of its process. A waiting client sends a probe every second, so a worker can tell the
live ones. When no memory has been granted for 1.5 s, it fails the waiting requests of clients that have been silent for
4 s. They repeat those when they resume. Skipping the requests instead was rejected on paper, because they would have kept
their turn at a slow disk.

A mount repeats the error of a timeout for one second, which drains the kernel's queue.

**Cost.** Nine bytes for each request. A consumer that arrives late in an outage fails before its own `retry_timeout`.

**Tests.** `test_paused_gets_do_not_take_the_memory_in_turns` and
`test_consumers_share_one_timeout_while_no_coordinator_answers` fail on 0.4.1.
