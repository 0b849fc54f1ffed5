# Open: a consumer that compares only `attempt` misses a rollback

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** A consumer read one file of a replacement that was then cancelled, and one of the restored export. The
manual's check of `attempt`, before and after, passed.

**Cause.** Both exports use the same file names, and a rollback restores the old `_SUCCESS` unchanged.

**Remedy.** The manual now asks for the inode and ctime of each `_SUCCESS`, which every replacement and rollback changes.

| To protect a consumer that compares only `attempt` | Why it was not built |
| --- | --- |
| A new `attempt` for the restored export | A worker that is down would keep the old one, so the confirmed export would look incomplete. Cleanups and imports also identify an export by it |
| The attempt in each file name | The names are a documented format, which consumers parse |
| No rollback after the first published file | A worker that is lost then would leave neither export |

**Tests.** `test_rollback_needs_no_free_block_and_changes_the_ctime_of_the_marker`, and the expected failure
`test_consumer_that_compares_only_the_attempt_notices_a_rollback`.
