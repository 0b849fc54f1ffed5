# What the fixes after 0.4.1 cost a sort

Commits 4e68a50 and c036e597 ran alternately, three times each, on an otherwise idle machine with 32 cores. The command
is `bench/sort_benchmark.py PROFILE --parity --input-parity --directory /dev/shm`, which verifies the output. The first
two rows ran at the same time, with emulated disks and links.

| Profile | 0.4.1, s | With the fixes, s |
| --- | --- | --- |
| `ratio --nodes 32` | 66.8, 66.9, 67.0 | 67.1, 67.2, 67.3 |
| `ratio --nodes 32 --fault destroy@33` | 106.2, 106.5, 104.9 | 112.3, 112.7, 112.2 |
| `unthrottled --nodes 8 --input-mb 500` | 2.36, 2.54, 2.49 | 2.42, 2.45, 2.93 |

A healthy sort takes 0.5% longer, and moves 0.5% more disk bytes. That fits the 3 MiB that a worker has less for records.
After a loss, the job restores the second parity before its commit. Release 0.4.1 left that to a repair of 7 s.

`put`, `import`, `export` and `repair --scrub` were not timed.
