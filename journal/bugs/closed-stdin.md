# `put NAME -` hung if its stdin was closed

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** `put NAME - <&-` never ended, and ignored `SIGTERM`.

**Cause.** The client's signalfd got descriptor 0, so `put` read its own signals as input.

**Fix.** At its start, the program fills each closed standard descriptor with an unconnected socket, whose reads and writes
fail. `/dev/null` would pass for an empty input.

**Cost.** Three system calls.

**Test.** `test_closed_stdin_is_an_error`.
