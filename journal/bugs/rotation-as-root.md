# A rotation as root stops the services

**Found by.** An independent tester, which is a model, in the part `operator`.

**Symptom.** After `credentials rotate` as root, the first restarted service could not read its credentials.

**Cause.** Each file was replaced by one of the caller's, with mode 0600.

**Fix.** Each new file gets the owner, group and mode of `token` before its contents are written, and `next` gets those
of the directory.

**Cost.** None.

**Test.** `test_rotation_as_root_keeps_owner_and_mode` in `test_rotation.py`.
