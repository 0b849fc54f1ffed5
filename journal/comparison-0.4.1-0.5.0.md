# What the fixes after 0.4.1 cost

Commits 4e68a50 and c8688b30 ran alternately, three times each, on an otherwise idle machine with 32 cores. The command
is `bench/sort_benchmark.py PROFILE --parity --input-parity --directory /dev/shm`, which verifies the output. The first
two rows ran at the same time, with emulated disks and links.

| Profile | 0.4.1, s | With the fixes, s |
| --- | --- | --- |
| `ratio --nodes 32` | 66.9, 66.9, 66.9 | 67.2, 67.2, 67.1 |
| `ratio --nodes 32 --fault destroy@33` | 106.8, 105.8, 106.3 | 112.7, 112.9, 111.5 |
| `unthrottled --nodes 8 --input-mb 500` | 2.64, 2.33, 2.42 | 2.96, 2.44, 2.54 |

A healthy sort takes 0.4% longer. At c036e597 it moved 0.5% more disk bytes, which fits the 3 MiB that a worker has less for records.
After a loss, the job restores the second parity before its commit. Release 0.4.1 left that to a repair of 7 s.

The second CRC of checksum format 2 is within the noise: the unthrottled sort took 10.9 to 11.4 CPU seconds per GB with
0.4.1, and 11.0 in each run with the fixes. With a lost worker, the figures were 17.9 to 20.6, and 20.6 to 20.9.

Three more alternating runs of the first two rows, at f5e14d40, agree. As sums of their phases, the healthy sort took 66.9, 66.9
and 66.7 s with 0.4.1, and 67.1, 67.3 and 67.3 s with the fixes. With the lost worker, the times were 106.4, 105.7 and 106.4 s,
and 112.5, 112.7 and 112.1 s.

## Other commands

Commits 4e68a50 and dc30fd83 ran alternately, five times each after one warm-up, on the same kind of machine. The cluster
was `cluster start --nodes 8` on tmpfs, without emulated limits, so the CPU is the limit. Each command handled 2 GB of
generated records, and the scrub read the four datasets.

| Command | 0.4.1, median (range), s | With the fixes, s |
| --- | --- | --- |
| `put` | 0.95 (0.93 to 0.96) | 1.02 (0.95 to 1.04) |
| `put --parity` | 1.01 (0.98 to 1.02) | 1.45 (1.40 to 1.47) |
| `get` | 1.40 (1.38 to 1.44) | 1.44 (1.37 to 1.45) |
| `export` | 0.26 (0.25 to 0.27) | 0.31 (0.31 to 0.32) |
| `import --parity` | 0.64 (0.63 to 0.68) | 0.80 (0.79 to 0.84) |
| `repair --scrub` | 1.69 (1.63 to 1.73) | 1.98 (1.86 to 2.04) |

`put --parity` now sends its records twice. The other differences were not profiled.
