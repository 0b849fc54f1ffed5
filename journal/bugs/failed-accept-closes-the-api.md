# One failed `accept()` closed the leader's API for good

**Found by.** An independent tester of the core, which is a model, with an injected `ENFILE`. 0.4.1 has it too.

**Symptom.** The API port refused connections. The process kept its lease and logged nothing, so every command exited with 5.

**Cause.** cpp-httplib 0.11 closes its socket after any error of `accept()` but `EMFILE`, and nothing noticed that.

**Fix.** The coordinator logs `api_accept_failed` and exits with 1, so a standby leads and the systemd unit restarts it. The check runs before the
library waits for its open connections, which polling clients could keep for minutes. Binding the port again was not tried.

**Test.** `test_standby_replaces_a_leader_whose_accept_has_failed` fails on the old code. The tester's script passes.

**Cost.** Such an error now causes a failover.
