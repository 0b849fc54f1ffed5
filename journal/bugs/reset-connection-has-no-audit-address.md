# A request on a reset connection was audited without its address

**Found by.** An independent tester of the [fix for delayed requests](delayed-request-runs-after-exit.md), which is a model.

**Symptom.** A leader that had been paused applied a request whose client had timed out, and logged it with an empty `address`.

**Cause.** That fix resets the connection, and `getpeername()` fails after a reset. Any client could have done the same to 0.4.1.

**Fix.** The server reads `SO_PEERNAME`, for which `inet_getname` skips the check of the state.

**Test.** `test_request_on_a_reset_connection_is_logged_with_its_address` fails on the old code.

**Cost.** One more system call for each connection.
