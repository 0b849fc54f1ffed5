# The unit `pipesort-mount` did not restart after a kill

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** If `fusermount3` was killed too, and nobody had accessed the mount, every restart failed.

**Cause.** `ExecStartPre=mkdir -p` failed with `ENOTCONN`, so the program that removes the disconnected mount never ran.

**Fix.** The unit ignores a failure of `mkdir`. If the directory is missing, `pipesort mount` says so.

**Cost.** None.

**Test.** `test_unit_restarts_after_a_kill_before_the_first_access` fails with the unit of 0.4.1. It runs the unit's
commands, not systemd.
