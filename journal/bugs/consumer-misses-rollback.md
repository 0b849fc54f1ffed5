# Open: a consumer that compares only `attempt` misses a rollback

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** A consumer read one file of a replacement that was then cancelled, and one of the restored export. The
manual's check of `attempt`, before and after, passed.

**Cause.** Both exports use the same file names, and a rollback restores the old `_SUCCESS` unchanged.

**Remedy.** The manual now asks for the inode and ctime of each `_SUCCESS`, which every replacement and rollback changes.

**Failed attempt.** The rollback wrote `_SUCCESS` with `attempt` + 1, and the expected failure passed. But a replacement
that failed after two of three workers had made their backup left the attempts 4, 5 and 5 in the last digit. A consumer
of the highest `attempt` then found no complete export, although the job had failed.

That holds for any new value. A worker that is down, or whose root is read-only, keeps the old `attempt`. The manual of
0.4.1 lets a consumer read only directories with one `attempt`, so every rollback must restore that value. The consumer
then sees the same value before and after, and can be protected only if no new file gets an old name before the commit.

| To protect a consumer that compares only `attempt` | Why it was not built |
| --- | --- |
| The attempt in each file name | The names are a documented format, which consumers parse |
| No rollback after the first published file | A worker that is lost then would leave neither export |

**Tests.** `test_rollback_needs_no_free_block_and_changes_the_ctime_of_the_marker`, and the expected failure
`test_consumer_that_compares_only_the_attempt_notices_a_rollback`.
