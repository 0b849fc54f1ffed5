# A worker at its thread limit took 60 s to exit

**Found by.** An independent tester of the core, which is a model.

**Symptom.** A worker that was ending because it could not create a thread stayed alive, but `down`, for `io_timeout`. Nothing
restarted it meanwhile.

**Cause.** The closing of a file stays in its `CallQueue` if no thread can be started, until a later call starts one. After
`shut_down` there is no later call, yet it waited for an empty queue.

**Fix.** It does not wait if the queue has no thread. The queue's destructor closes such files, as it did after the timeout.

**Cost.** None.

**Test.** `CallQueueTest.ShutdownDoesNotWaitForADestructionThatHasNoThread`, which fails without the fix.
