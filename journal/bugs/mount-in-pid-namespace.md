# A handled signal hid a dataset from a caller outside the mount's PID namespace

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** The mount ran in its own PID namespace, and the leader was paused. A consumer with a timer got `False` from `os.path.exists`.

**Cause.** The mount interrupts a request only for a signal that terminates its caller. It took a caller that `/proc` does not show for one with all signals pending.

**Fix.** Such a caller is never interrupted.

**Cost.** It cannot be killed until its request ends, which takes up to `retry_timeout` without a leader. FUSE does not name the signal, so no fix gives both.

**Test.** `test_caller_outside_the_pid_namespace_is_interrupted_only_to_terminate` in test_mount_callers.py. Its case `fatal` is an expected failure.
