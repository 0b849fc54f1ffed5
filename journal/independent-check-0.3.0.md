# Independent check of 0.3.0

The check used its own drivers and its own reference sort (NumPy `lexsort`), and no code of `tests/`. All runs were local
clusters on a tmpfs, on one loaded machine, with builds from 8112fb2 to 4ee895d. The drivers are not in the repository.

## Promises

| Promise | Check | Result |
| --- | --- | --- |
| P1, P2: the stable sort | SHA-1 of every `get`, key range and export against the reference | Held |
| P3: all or nothing | Reads during `--replace` give the old or the new output, and never an older one | Held |
| P4: the right output or an error; the input is intact | Faults at a random progress; the input is read again | Held |
| One faulty worker fails no sort of a protected input | Exit codes | Held |
| Parity survives two lost workers | Any two killed, emptied or corrupted; `get`, `export`, `sort`, `repair`; then two more | Held, see below |
| `tolerated_loss_count` is true | That many workers are killed after a recovered sort, before any repair | Held |
| An export survives one faulty worker | Exit codes, and the documented procedure for reading the markers | **One bug, fixed** |
| A repeated `--job-id` is never stale | Killed clients, corrected input, removed datasets and export files | Held |
| Every job ends; no file stays | 150 s per command; the disks are empty after `rm` | Held |
| P5, power loss, network partitions | | Not checked |

Clusters had 3 to 9 workers of 48 to 96 MiB, about half with `--threads 4 --tls`. Records had 13 to 70,001 bytes. Keys were
hot, Zipf, all equal, with a common prefix, sorted or reversed; some were descending or had two fields. Input had one copy, two
replicas or parity.

- **Directed:** 201 sorts with one or two faults each, and 55 trials with lost holders. At least 132 reread, 132 needed a
  recovery round, 31 truncated a round, and 18 rebuilt input. Only about 32 had 1.5 x memory or more, and one abandoned a round.
- **Concurrent:** two writers and a reader under 196 faults (kill, pause, empty, outdated, corrupt, hung and full disks, drain,
  coordinator, etcd). 630 sorts, 619 exports and 1,219 reads succeeded, all with the expected bytes.

## The bug

An export of a parity dataset failed after 8 attempts if one worker had a corrupt file and could not write, because its disks
were full or it had crashed twice. Its peers then read that file over the network. Only a holder reports a bad replica, so the
coordinator never planned a rebuild. A segment now carries the parity groups of its remote files, and their reader fails over
to parity. Test: `test_export_with_parity.py`. Two wrong guesses: that d27f64b had fixed it, and that a corrupt worker plus a
dead one would reproduce it.

## Documented, but surprising

- A sort that loses a worker publishes output that survives only one loss until repair, and records no `dataset_degraded`.
  Two workers were killed soon after such a sort, in two runs: 4 reads and 4 exports failed until they returned.
- `put --parity` fails on any fault of a target. 30 uploads failed, a few of them with two replicas and two workers down.
  Their retries succeeded.

## Upgrade

A 0.2.0 cluster (5 workers, 3 etcd members, 15 datasets: put with 1 to 3 replicas, generated, empty, imported, sorted, exported)
was reopened with 8112fb2 and with 83c81b5. All datasets read and verified, also after repair of an emptied and a corrupted worker,
and after the changelog's rebuild of etcd. The nightly script of 0.2.0 gave the exact export for a finished, two half-finished and a
new night. `expire` removed every managed file and no imported one. A backup of 0.2.0 was restored.

## Changed tests

| Change | Verdict |
| --- | --- |
| `cost_model_test`: the bound of rereading replaced that of spilling | The direct route had no bound. Restored |
| `cost_model_test`: the slow link moved from `standin` to `tenth` | It hid a regression: 142.2 s against 117.6 s in 0.2.0 (model, a sixth of the link). Now in the changelog |
| `offload_test` | Lost: lagging members are not targets. Restored in `RoundRecoveryTest` |
| Chaos profile `slow_network` dropped `must_defer` | Restored as `must_reread` |
| `test_deferred_exchange.py` was deleted | Lost: the automatic route on a slow link. Restored, for the plan only |
| `WorkerThatCannotMergeStillServesItsInput` got one replica | A protected variant was added |
| `parity_settings_test`: 4% became 4.5% | Looser. The value is 4.27%, so 4% fails. Left: it is a tuning target |
| `WorkerWithoutAUsableDiskIsRefused` | The behavior changed. The unit test is weaker, but `test_worker_takes_up_disks_that_mount_late` checks the wait |
| `unmount_disk_after_sort` remounts before the export is read | Acceptable: `test_export_faults.py` reads an export without the disk |
| `JobQueueTest`, lost replicas on a full disk, the outgrown range, `exchange_route_test`, `relay_load_test`, `range_sizes_test`, `is_run_file`, the relay overload rates, the export message, other night faults | As strict |

## Second check: typed keys, merging, partitions and hand-over

Builds from 2f5f2c4 to 261dcd3. The driver reused the fault injection of `tests/integration`, but had its own oracle: each key
is drawn as a Python value, spelled in a random valid way, and ranked by that value. NumPy's stable sort of the ranks gives the
expected records. The driver is not in the repository.

Each cluster had 2 to 18 workers of 48 to 256 MiB, two coordinators, and one or three etcd members. Most lay on a tmpfs. Each sort drew
its inputs, key, `--unique`, `--group-prefix`, `--partition-like`, route and protection at random. Meanwhile a client could
preempt or cancel it, replace one of its inputs, read, or be killed and repeat the job. Faults began at a random progress, and
hit one worker (every command must succeed), two workers, or any process with one-copy data (errors allowed). Beyond those of the
chaos test, they included single flipped bits, truncated and deleted files, drains, crash loops, and a crash of all processes.

| Count, on 138 clusters with 4,125 faults | |
| --- | --- |
| Sorts that succeeded | 2,498, with repetitions and preempting sorts |
| With several inputs; replacing an input; merging a sorted input | 1,150; 1,160; 364 |
| `--unique`; groups; `--partition-like`; TLS; spills | 751; 952; 368; 693; 234 |
| Recovery round; rebuilt input; adopted shares; failover; preemption | 621; 386; 154; 291; 270 |
| Results compared: `get`, lookup, mount, export | 5,099; 2,270; 1,159; 1,081 |
| `sort-file` with typed keys, several inputs and pipes | 367 |

No byte was wrong, no confirmed data was lost, no group spanned partitions, and no bound differed from its reference. No file
stayed after `rm` or `unexport`. Not checked: power loss, an emptied etcd, P5, and `--prefix` under faults.

### The bug

A lasting partition between two workers failed a sort of parity input after 16 rounds. Every file of such an input has one
holder, so the evicted worker joined each round as the last holder, and was evicted again. Adoption finished each range, but no
round scanned every record exactly once, so `tally_rescan` repeated. A worker in a crash loop rejoined in the same way. The planner
now lets parity replace these holders, as it did for one with a bad replica. Tests: `ParityInputTest`.

About 1,000 earlier sorts missed it, because no fault lasted over 12 s. The chaos test's faults last at most 4 s. The driver also missed the
deadlock of `test_reads_during_sort.py`, since it had no reader at the start of a sort until that was fixed.

### Left alone

- `export --replace` that is cancelled or fails after the step `retire` leaves neither export, as documented.
- If a worker or disk is lost between a finished range and the commit, a grouped partition can end up on other workers, or on two,
  without `partitions_moved`. Its bounds hold.
- With one worker isolated and another corrupting frames for 75 s, a sort failed with a true error. A healthy worker had been
  evicted, and a failed rebuild counts against the rebuilder instead of its source.
- An export of one-copy data fails at once if a holder is down, whereas a sort waits for it.
- `verify` of an invalid number advises restarting workers.
- One paused worker died without a log line or a kernel message, just when the shell that had started its process group exited. With
  workers in their own sessions it did not recur. The cause is not proven.

### Changed tests

| Change | Verdict |
| --- | --- |
| The proxies in a process of their own | As strict: the same blocking, delayed end of stream, corruption and attribution |
| Clusters of single tests on tmpfs | As strict. `make_io_vectors` checks alignment on every file system. The review assumed that the chaos test stays on the real disk, but it moved too |
| The order and grouping of tests | As strict: none is dropped |
| `test_client_that_attaches_to_a_job_with_an_outdated_input_runs_it_again` | Stricter: it asserts that the job runs |
| 1,000 instead of 10,000 histories under the sanitizers | Less strict there, and it skips the assertion that every recovery path ran. The rarest paths that it printed ran 1 to 9 times. The optimized build keeps both |

## After the last fix

The second driver ran again on a17d482, with a new seed and while CI compiled: 196 successful sorts on 11 clusters and 172 runs of
`sort-file` gave no finding.

## Third check: replaced exports and several rings

The second driver got two more workloads. One runs chains of `export --replace` on separate, shared and missing roots. It stops a worker or
the leader in a chosen step, and then cancels the job, fails it with a foreign file, or lets it go on. The documented reader must end with
the last export that succeeded. The other sorts about 1 GB with parity on 6 to 40 workers, in two or three layouts above 16. It cancels and
preempts sorts, destroys two workers or racks, reads, repairs, destroys two more, and scrubs.

| Count | c5fb828 | 82b6e3f |
| --- | --- | --- |
| Clusters; faults | 76; 2,035 | 29; 711 |
| Sorts that succeeded | 513 | 64 |
| Replacements in chains; those that failed or were cancelled | 1,028; 577 | 529; 293 |
| Destroyed workers; degraded reads | 90; 66 | 18; 14 |
| `sort-file` | 145 | 97 |

No byte was wrong. On 5e4342f, named tokens stayed revoked across two restores, and 40 workers passed with AES-GCM from libgcrypt.

| Bug | State |
| --- | --- |
| A cleanup that met a later attempt counted as done. A replaced export stayed, or two failed replacements lost the old one. Reading the code found the second case, and about 360 random replacements had not | Fixed in 7346be0 |
| In a directory without a backup, a foreign file kept the `_SUCCESS` of a failed job, which hid the restored export | Fixed in 82b6e3f |
| The step `prepare` of a cancelled job can run after its revocation, and leave an empty `.attempt-*` directory (6 of 1,557). `unexport` leaves it too if no marker lies beside it | Open |

Other findings were errors of the driver, or documented. Two commands failed on two workers, whose output had been published with one copy (`dataset_degraded`). And a
stall of the checker's cores timed out all workers of two clusters. A leader that is killed just after a new cluster's first registrations
knows no workers until they reconnect, and refuses a `put` meanwhile.

No fault test was weakened: reserved ports, the stored calibration and positions by `count_passes` are as strict, and the check of paused processes and
the restore test are stricter. The tolerance of the busiest source's model went from 5% to 15% and back, now without the case of 16 workers.
The modeled cost of a loss with parity has new bounds, 1.01 to 1.1 instead of 1.03 to 1.25.
