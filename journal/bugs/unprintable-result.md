# A command that had taken effect exited with 1 if stdout was full

Independent testers, which are models, found it in release 0.4.1 (parts: clients).

**Symptom.** A merge succeeded and exited with 1, so a scheduler could add its feed again.

**Cause.** The error of the final write became the exit code.

**Fix.** Jobs, `cancel`, `get`, `sort-file`, `rm`, `expire` and the token commands exit with 5 in that case.

**Cost.** None.

**Tests.** `test_exit_codes.py`: `test_command_whose_result_cannot_be_printed_does_not_count_as_failed`.
