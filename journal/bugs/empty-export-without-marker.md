# An empty export succeeded without a marker

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 does not have it.

**Symptom.** With read-only directories, `export EMPTY night --replace` exited with 0. Consumers still found the old export,
which the deferred removal later deleted.

**Cause.** Only a directory with written files could fail a step, and an empty dataset has none.

**Fix.** The step `complete` reports each marker, and the job fails if there is none.

**Test.** `test_empty_export_fails_if_no_directory_gets_a_marker`.
