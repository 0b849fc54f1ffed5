# Power loss on separate machines, 0.4.0

## Problem

The [automatic tests](power-loss-tests.md) simulate power loss at the level of file system calls. The only
[check on separate machines](separate-machine-faults.md#power-loss) used one replica, and no parity, key index or export.

## Method

Commit 0385be1 ran on six virtual machines with one core and three emulated disks each. The first also ran etcd, two
coordinators and the clients. A power loss killed all processes of a machine and dropped its unsynced writes, also etcd's.

`bench/power_loss_check.py` runs five concurrent clients: `put` (parity, one replica and two), `import --parity`, a sort of
200 MB with parity, a merge into a history with `--replace`, and `export`. It records their outcomes on storage that keeps
its writes. After a restart it waits for the interrupted jobs, and requires the following:

- The output of a job is listed if and only if the job has succeeded, and every dataset is healthy.
- Each dataset equals its generated records, or Python's stable sort of them. Keys have two bytes, so most are repeated.
- A lookup of 100 random keys in each sorted dataset returns exactly the expected records.
- `verify` and `repair --scrub` succeed, and report no damage.

## Results

Each case ran once, and no check failed.

| Power loss | Outcome | Datasets compared |
| --- | --- | --- |
| All six, during a put, import, sort, merge and export, and 2 to 16 s after seven other jobs had succeeded | The put failed after 60 s without its client, and published nothing. The other four succeeded | 12 |
| Two machines during a sort under that load. Then all six, during a merge, 12 s after that sort and 7 s after another merge had succeeded | The sort needed a recovery round. The history had each of its 17 feeds once | 82 |
| One machine, at 17% of a sort's merge phase. Then all six, about 1 s after the sort had succeeded | The output had 11 partitions. It was published with `parity_reduced`, and the automatic repair, submitted in the second of the power loss, succeeded after the restart | 5 |
| One machine, whose data files were then deleted. Then all six, about 1 s after `repair` had restored 14 files and two key indexes | No further repair was needed | 4 |

The files of all 32 exports matched the model at the end. To save time, 28 sort outputs that had finished before the second
case were removed without a comparison.

## Controls

Every 2 s, each machine wrote one file with `fsync` and one without. Over these cases, all 2,567 unsynced files were empty or
missing afterwards, and none of the synced ones was. Without one machine's listing, `check-exports` failed for all 32 exports.
No run disabled `fsync` in the workers, so the dataset comparisons themselves were not seen to fail.

## Not checked

- A continued partition. The third case was meant to produce one with `--exchange deferred`, but its second round redid only the six
  pieces of the lost range. The likely cause is that 33 MB per worker fit into 256 MiB, so that the survivors were already sealed.
  `test_continued_partitions.py` uses 64 MiB.
- A power loss in the middle of a repair's writes, or during `export --replace`.
- That a lookup used the key index, and not the binary search that replaces a corrupt one.
- A missing sync of a directory, or a torn block. On these machines any `fsync` makes all creations and renames durable.
