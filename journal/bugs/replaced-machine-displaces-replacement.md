# A replaced machine displaces its live replacement

**Found by.** An independent tester, which is a model, in the part `operator`.

**Symptom.** A dead worker was replaced, and its old machine booted again. If the replacement had taken over its DNS
name or a copy of its disks, the old machine got the name. `import` then exited with 0 with 2,000 of 3,000 records.

**Cause.** The leader took every registration with the same address or disk ID for a restart, on the assumption that two
live processes cannot share either.

**Fix.** Such a registration is refused while the live worker's connection is open and has been heard within half of
`failure_timeout`. If the live worker then sends another heartbeat, both processes run together. The refused incarnation
is stored in the worker's record, so it stays refused across reconnections and failovers for as long as the name is
live.

Records of earlier releases have no disk IDs, so a worker that is awaited under such a record may have any address.

**Failed attempt.** Refusing for as long as the connection is open made a crashed and restarted machine wait until it
was declared lost. Seven simulation tests failed.

**Cost.** A restart whose old connection is not reset waits for up to half of `failure_timeout`.

**Second fix.** A second machine still got the name while the first was down, and `import` then exited with 0 with
1,000 of 2,000 records. Refusing it would block the documented replacement of a dead worker, and the leader cannot know
which machine is the right one. So the machine gets the name, and the worker's record notes the change. Until
`nodes undrain` confirms it, an `import` without an expected count fails, as it did while the worker was down. Empty
disks at the same address count as the same machine. The cost is that one command after a replacement at another address.

**Tests.** `test_replaced_machine_does_not_displace_its_replacement` and
`test_import_needs_a_confirmation_after_another_machine_has_taken_a_name` in `test_worker_identity.py`.
