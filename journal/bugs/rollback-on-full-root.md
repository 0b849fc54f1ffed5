# A rollback needed a free block

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** `export --replace` filled its root before it could write `_SUCCESS`, and the old export was not restored.

**Cause.** The revocation wrote a new `_INCOMPLETE` before it deleted the failed job's files.

**Fix.** Without space, it keeps the failed attempt's `_INCOMPLETE`, which covers the same files. A directory that has
already got the failed job's `_SUCCESS` still needs room for one marker, which the removal of its `_INCOMPLETE` has freed
unless another writer has taken it.

**Test.** `test_rollback_needs_no_free_block_and_changes_the_ctime_of_the_marker`.
