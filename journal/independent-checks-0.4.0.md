# Independent checks of 0.4.0

Tests that are written together with the code share its assumptions. These three checks started from the manual instead. Their expected
results came from `numpy.lexsort` and Python's `sorted`, with no code of pipesort or its test harness. They ran on commits 4a600c2 to 86b58c7.

All clusters were local, with emulated disks, on a busy 32-core machine. Each time is from one run. No check found a wrong or missing
record in any output that it read. One dataset became unavailable, in a case that the list of guarantees did not exclude.

## Reading the manual

The reader explained rereading, parity and recovery from `README.md` and `docs/` alone, and then looked up the unclear points in the code.
The three worked examples were enough to get the mechanisms right. These passages were not, and have been rewritten:

| Passage | Problem | What the code does |
| --- | --- | --- |
| "The sender assigns each chunk a number" | By its keys? | By its position in the scan, so that each step has the right size |
| "first pass", "both passes" | Defined only by labels in a diagram | |
| "Each survivor ... gets a piece" | Another page says up to 33 | Up to 33 |
| Output is kept "as long as it can be read or rebuilt" | The same page says that output without a replica is sorted again | Neither: a partition is sorted again if more than half of it is lost, or a file cannot be rebuilt |
| The example of recovery | What protects the kept output, whose rows included the lost worker? | The remaining parity, until a repair |
| "failed two times more than the median" | Plus two, or times two? | Plus two |
| "nearly twice as long in all" | As what? | The eviction waits 0.2 or 1.0 x `failure_timeout` |
| "a few machines more than a multiple of 16, at most an eighth of it, that many ..." | Not understood | |
| "a key spans two ranges, and neither has kept a record" | Why would neither? | Each expects the other to keep one |

## Upgrading from 0.3.0

Both upgrades deliberately ignored the step "let running jobs finish".

**16 workers, TLS, two coordinators.** Release 0.3.0 created four named tokens, one of them revoked, an export, backups, and 20 datasets: with one, two and three replicas, with
parity, imported, empty, and sorted by `packed`, `zoned`, `decimal`, `float-le`, `int-le`, `int-be` and `ebcdic` keys. It was stopped with one sort
at 76%, and with a sort, a merge and an export queued.

| After the upgrade | Result |
| --- | --- |
| `get` and `verify` of every dataset, `repair --scrub`, typed lookups, the mount | Exact |
| The running sort, the queued sort and the queued export | Succeeded, exact |
| The queued `sort h feed h --replace` | **Refused with exit code 3.** `--retry-failed` then added the feed exactly once |
| The tokens | Same roles, and the revoked one stayed revoked |
| Repeating old job IDs | Returned the old results, and merged nothing twice |
| Merges with each old sorted dataset without `--key`, and `--partition-like` an old history | The merges were exact, and the latter succeeded |
| The nightly script, GROUP BY and join of 0.3.0, and the new cookbook programs | Exact. A second `sort-file` needs `--replace`, as the changelog says |
| An erased worker, and `repair` | Exact |
| Restoring the old backup after that | Exact, except for the datasets that had been removed or replaced since |

The refusal's message is misleading, because it blames an earlier job. A job of 0.3.0 has not recorded which generation it replaces. Refusing is safe,
and accepting would need code only for old jobs, so the changelog now says that queued jobs must finish too.

**32 workers, 900 MB datasets that 0.3.0 wrote under faults.** These had adopted files, a second round with parity or with replicas, and a slow disk. One more sort was
stopped in its second round, and 0.4.0 finished it in a third, keeping the old finished ranges. The upgrade also added eight racks. A background repair encoded all five datasets with parity
across them in under 10 s. Those and the replicated output were exact, also for 325 lookups, with a whole rack killed.

After a restore of the old backup the datasets were exact, but those with parity showed `SURVIVES` 0 until a repair had encoded them, because the backup listed the replaced parity.
Any backup that is made just before a background encoding has that problem. The runbook and the changelog now say to run `repair` first.

## Three weeks of nights

Each week ran the manual's commands, with a smaller `--expect-files` and retention times in seconds. Lookups and a 2 MB `put` and `sort` ran beside them. Keys were
uneven. Every night's history was compared byte for byte: through the mount in week 1, and through `get` in the others, which also ran the cookbook's GROUP BY on the mount.

| Week | Cluster, always with TLS and two coordinators | Script | Final history |
| --- | --- | --- | --- |
| 1 | 24 workers with 80 MiB, 8 racks with 40 MB/s, limited tokens | The nightly script, and a merge of its output | 3.35 GB |
| 2 | 10 workers with 1.7 GB, 2 racks with 15 MB/s | The cookbook's merge | 832 MB |
| 3 | 40 workers with 64 MiB, 8 racks with 12 MB/s | The cookbook's merge | 704 MB |

The table has the seconds of the import and of the merge. All 21 histories were exact.

| Night | Fault | Week 1 | Week 2 | Week 3 |
| --- | --- | --- | --- | --- |
| 1 | None | 1.9, 2.6 | 4.8, 3.9 | 1.8, 2.9 |
| 2 | A worker is killed in the merge, and stays dead. In week 1 that happens in the sort, of six times the input | 10.1, 22.0 | 4.6, 23.7 | 1.9, 19.3 |
| 3 | One disk is ten times slower | **16.0**, 19.8 | **29.4**, 17.5 | **6.8**, 8.9 |
| 4 | The leader is killed in the merge (week 1), or paused for 15 s in the import | 2.1, 18.8 | 15.8, 16.5 | 12.6, 6.4 |
| 5 | The night is run again with corrected input | 1.9, 19.6 | 3.5, 18.8 | 7.5, 7.4 |
| 6 | The script is killed and repeated (week 1), or the dead worker returns empty | 1.9, 21.1 | 5.0, 17.5 | 1.8, 8.8 |
| 7 | The merge loses a second worker (week 1), two workers (week 2), or a rack (week 3) | 2.0, 55.7 | 4.9, 53.5 | 1.8, 41.1 |

### What remains open

- **A lost rack made a published dataset unavailable.** On night 7 of week 3, the small sort's output did not yet survive a rack. Its encoding was queued for 41 s behind
  the merge, because these workers have no reserve, and the rack failed meanwhile. Its input survived. Parity stayed inside the racks for a predicted gain of 1%, which for 2 MB is milliseconds. A minimum gain in
  seconds, 3 s, now protects small sorts. For larger ones, the guarantees name the exception.
- **One slow disk delays `import --parity` four to eight times**, whereas the merge after it took 1.1 to 1.3 times its prediction. Reading the only copy from that disk is unavoidable. But the import also
  writes a full share to it, which by calculation doubles the loss: 2,700 s instead of 1,250 s for 40 TB, against 270 s with healthy disks. The manual now says that the slowest disk sets the import's time.
- In week 3, the later merges took about 60% of their predicted time, such as 8.8 s instead of 14.6 s. The cause was not examined.
- `jobs` shows the priority of an automatic repair as -2147483648.

### What the manual lacked

- With a dead worker, the next night's import exits with 1 until an administrator drains that worker. The error says so, but the script's notes did not. The replaced worker then comes back `drained`, and
  no page mentioned `nodes undrain` for that.
- `run_job` gives two sorts in one script the same job ID, so the second is refused.
- The cookbook's merge had no job IDs, no parity for its input and no retention. It also did not say that correcting a night leaves later histories outdated.

### A wrong guess

The second round of week 1's last merge spent 9.4 s in its sample, against 0.9 s in the first. `seconds_per_block` ignores that a rebuilt block costs 14 reads, so an oversized extended sample
seemed to be the cause. But the job has no `sample_extended` event. The time was spent in the first stage, and was not examined further.
