# K31: A mount's reader cannot be killed behind another process's lookup

**Found by.** A reading of the kernel's locking, in [the mount](mount.md#faults). It is open.

**Symptom.** Without a coordinator, two processes resolve a name for the first time. `SIGKILL` ends the second only
when the first one's lookup ends, at the latest after `retry_timeout`.

**Cause.** The kernel sends one lookup for a name, and lets other processes wait for it uninterruptibly. They have no
request that the mount could answer, and the mount does not learn of them.

**Options.** None was built.

| Option | Obstacle |
| --- | --- |
| Parallel lookups in a directory | They do not apply to equal names |
| Failing a first lookup after a short time | Programs take a failed `stat` for a missing file, so every failover could give partial results |
| Answering at once with a provisional directory, and resolving it at its first use | A name that does not exist would appear to exist for a moment, and a generation would have several inodes |

**Test.** `test_reader_behind_the_first_lookup_of_another_can_be_killed` is an expected failure.
