# An operator's check of 0.3.0

A checker who wrote none of the code upgraded a cluster by the changelog alone, and ran a week of nights by the manual alone. It
read the source only after something went wrong. All clusters were local, on tmpfs, with TLS and two coordinators. The machine
was loaded, so times are only indicative.

## The upgrade

0.2.0 created 16 datasets on five workers: `put`, `generate`, plain and mirrored imports, imports with replicas and with
headers, sorts with one to three replicas and a descending key, and empty ones. It also left three exports, 23 jobs, a
calibration, a backup, and a night of which only the import had run.

| Check | Result |
| --- | --- |
| MD5 of every dataset, two key ranges and a partition; `verify`; `repair --scrub` | Unchanged, and passed |
| JSON fields of `ls`, `jobs`, `nodes`, `status`, manifests, layouts and leases; names of metrics | None removed |
| The old credentials, the nightly script and the `curl` calls of 0.2.0 | Work unchanged |
| Old job IDs | Return their results. An `import` or `put` counts as changed, as the changelog says, so a repeated old night runs again in full |
| Merging into an old dataset, also in place; `--partition-like`; `--equals`; `mount`; `unexport`; a named client | Work. The merge in place equals a sort of the unsorted inputs |
| The rebuild of etcd; restoring the backup of 0.2.0 | Work. The changelog did not say to stop the manually started etcd before `cluster start` |

The changelog also lacked the new build packages, the exit code of `import --replicas`, the new routes and two options.

## The week

Six workers had 128 MiB and two disks of 5 MB/s each. Each night a writer's script imported 2.4 million payments with skewed
cards, merged them into the history with `--key 0:16 --key 16:8:int-be --group-prefix 1 --unique last`, exported it, and expired
old data. Every export equalled an independent stable sort and deduplication of all nights in NumPy.

| Night | Fault | Outcome |
| --- | --- | --- |
| 1 | None | The cookbook did not say what to do without a history |
| 2 | No files; one late, truncated, gzipped, empty, or named `.tmp` | Exit code 2 with the cause each time. The count of a late file does not name its worker |
| 3 | The only holder of some input is killed, and restarted | The job waited, named the files, and reported its missed deadline |
| 4 | One disk at a fifth of its rate for 18 s | Named after 5 s, with its interval on the page. 26.8 s instead of 13.2 s |
| 5 | A mount reads the history; the leader is killed | **The sort hung**; see below. Exact after the fix |
| 6 | A worker is killed for good, with `import --replicas 2` | 49.5 s instead of 18.9 s. The export then waited 57 s behind the automatic repair, because it had no deadline |
| 7 | The worker is still down; later the input is corrected | The import named the remedy. The repeated script replaced history and export. A merge in place was refused, rightly |

A reader, a monitor and a writer were each refused what their roles exclude, with exit code 3 and an audit event. Revoking
ended the reads of an open mounted file. The page was right in four screenshots, one of them 500 px wide and after failovers.

## The deadlock

The sort stayed at 29% for ten minutes, and a read of the mount got no answer. The failover was the first suspect, and had no part
in it. The stacks of one worker showed a cycle:

1. Reads for the mount had borrowed memory from the arena. The run store, which is created when the ranges arrive, waited for it.
2. With parity input, the scanner keeps served buffers, to save their first read. It did so from the arrival of the ranges on.
3. The scanner waited for pages, which only that worker's run store could take.

A plain `get` of the input has the same effect, and parity is the default for a history on five or more machines.
`test_reads_during_sort.py` hung in three runs of three before the fix.

| Option | Verdict |
| --- | --- |
| Keep served bytes only in rounds that rebuild | Leaves the cycle in those rounds |
| Copy them into chunk buffers | The observer must not block, and these buffers are usually taken |
| Keep them only once the run store has its memory | Chosen. It loses the bytes that are served in that short interval |

By reasoning, not by observation, a rebuilder can close a second cycle: it borrows a buffer for a read from a peer, whose scanner keeps
all memory for serving while it waits for the first worker's store. So rebuilders also borrow only once their store exists. The effect
on the sampling time of a round that rebuilds was not measured. After the fix, two sorts that rebuilt their input while three
`get`s read it had the expected checksum, and the readers the expected bytes.

During the hang, the status said "12 s left". The remaining time is now a lower bound after `failure_timeout` without progress.

## Left as it is

- A killed worker that had left its round for lost connections was a member of the next round until it counted as down, in both
  runs. That cost up to `failure_timeout`.
- The remaining time of a job that is queued behind a repair jumped between 15 and 56 s, for a wait of 57 s.
- An automatic repair fails, after repairing everything else, if an imported dataset of an earlier night had its only copy on a
  dead worker.
- The audit event of a submission that the role forbids has no kind or datasets.
