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
