# K31: A mount's reader cannot be killed behind another process's lookup

**Found by.** A reading of the kernel's locking, in [the mount](../mount.md#faults). It is open.

**Symptom.** Without a coordinator, two processes resolve a name for the first time. `SIGKILL` ends the second only
when the first one's lookup ends, at the latest after `retry_timeout`.

**Cause.** The kernel sends one lookup for a name, and lets other processes wait for it uninterruptibly. They have no
request that the mount could answer, and the mount does not learn of them.

**Failed attempt.** The mount answered a lookup with `ESTALE` after one second, which makes the kernel release its locks
and repeat the lookup. The second reader could then be killed, and the test passed. But the kernel repeated it only once:
after 2 s without a leader, `stat` and `opendir` failed, and `os.path.exists` returned False for an existing dataset. That
trades a delay for a wrong answer, so it was undone.

**Other options.** None was built.

| Option | Obstacle |
| --- | --- |
| Parallel lookups in a directory | They do not apply to equal names |
| Failing a first lookup after a short time | Programs take a failed `stat` for a missing file, so every failover could give partial results |
| Answering at once with a provisional directory, and resolving it at its first use | An `open` with `O_PATH` would succeed for a name that does not exist, and a generation would have several inodes |

**Test.** `test_reader_behind_the_first_lookup_of_another_can_be_killed` is an expected failure.
