# Release 0.6.0 beside 0.5.0, the first version and the hardware

All figures are from virtual machines with 32 AMD EPYC cores that ran nothing else, with the data on tmpfs. Each run had a new seed. The outputs of the cluster benchmarks were verified,
except in the last table, which verifies two of its datasets. The comparison with the peers checks the record count.

## The main job

Disks and links are **emulated**. Commit 17a8e82c alternated three times with 0.5.0 (95dafdd4) and the first version (4c7fd6a). The cases of one turn ran at the same time,
and the two older versions shared a turn. In the third turn of 17a8e82c the host withheld 211 CPU seconds, against 3 to 18 in the others.

`bench/scenario_benchmark.py RESULT OPTIONS --binary PATH` sorts `heavy-keys` on 16 workers, with parity on input and output. A perfect two-pass sort would take 84 s.

| Options | 0.5.0, s | 17a8e82c, s | Disk bytes per input byte |
| --- | --- | --- | --- |
| None | 61.8, 62.1, 62.0 | 62.2, 62.1, 64.3 | 2.83; 2.84 |
| `--fault destroy@33` | 123.1, 123.0, 125.1 | 119.6, 119.5, 124.7 | 4.48; 4.49 |
| `--input-mb 117 --memory-mb 90` | 85.1, 85.6, 85.8 | 85.4, 85.0, 88.2 | 3.70; 3.70 |
| The same with `--fault destroy@33` | 158.1, 157.9, 155.9 | 155.2, 155.6, 155.2 | 5.66; 5.57 |

These runs were not given `--exchange grouped`, and the healthy ones move the same bytes as 0.5.0. What merge groups gain is in [the nights on 400 machines](grouped-nights-on-400-machines.md).

The first version has no parity, so each version also ran its own `bench/sort_benchmark.py ratio --nodes 6 --tls --distribution heavy-keys --input-replicas 2 --output-replicas 2`.

| Further options | 4c7fd6a, s | 0.5.0, s | 17a8e82c, s | Disk bytes per input byte | Highest peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| None | 99.1, 100.5, 101.4 | 85.4, 86.2, 85.3 | 85.4, 85.4, 88.1 | 4.07; 3.94; 3.94 | 247; 248; 253 |
| `--fault destroy --fault-seconds 33` | 161.1, 162.5, 182.0 | 142.9, 141.0, 142.3 | **165.1, 164.5, 170.0** | 5.52; 5.21; 5.86 | 248; 250; **256.1** |

**With two replicas and a lost machine, the sort takes 16% longer than on 0.5.0.** The further 0.65 bytes equal one read and one write of the lost replicas, a third of the input. So the
cause is probably the [repair of the input beside the sort](input-repair-and-parity-space.md), which 0.5.0 left until after it. That was not confirmed by turning it off. Its share falls with the number of workers.
In that case the peak RSS also reaches the workers' setting of 256 MiB.

## One machine

Commit 9ccee36e, **measured** on 16 cores, in GB/s. The commands are `bench/cpu_benchmark.py --case CASE`, with 8 GB, or 4 GB for the short records and the typed keys, and `bench/cpu_command_benchmark.py --input-gb 4`.
The limit is a parallel copy in the same run, half of it beyond the memory, and a parallel read for commands that write nothing.

| Case | Rate | Limit | Core-seconds per GB | Target |
| --- | --- | --- | --- | --- |
| `memory` | 3.64, 3.40, 4.09 | 15.0, 14.2, 13.8 | 3.1 to 3.8 | 7: missed |
| `memory --cores 32` | 3.93, 3.74, 3.69 | 20.1, 19.0, 20.4 | 4.1 to 4.4 | 1.6 times 16 cores: missed, with 1.03 |
| `memory-16-disks` | 4.62, 4.12, 4.18 | 15.7, 14.3, 13.9 | 3.1 to 3.5 | As with 4 disks: met |
| `spill` | 1.93, 1.96, 2.11 | 6.4, 6.4, 7.6 | 6.3 to 6.9 | 3.5: missed |
| `reread` | 2.14, 2.23, 2.02 | 7.4, 6.8, 6.9 | 4.5 to 4.8 | |
| `four-workers-protected` | 1.37, 1.34, 1.26 | 13.8, 12.7, 16.0 | 9.9 to 10.7 | 3.5: missed |
| `short-records` | 2.90, 2.62, 2.61 | 13.9, 15.8, 14.9 | 4.8 to 5.3 | |
| `typed-keys` | 3.46, 3.28, 3.60 | 16.0, 15.0, 14.8 | 3.2 to 3.6 | |
| `verify` | 10.5, 11.0, 11.2 | 23.2, 26.8, 24.8 | | 25: missed |
| `get` | 4.4, 4.4, 4.4 | The same | | |
| `mount`, 1 reader | 1.1, 1.0, 1.1 | The same | | |
| `mount`, 16 readers | 2.0, 1.8, 2.0 | The same | | 8: missed |
| The same with `O_DIRECT` | 3.3, 3.0, 3.2 | The same | | |
| `export` | 5.6, 4.7, 5.3 | 16.8, 17.5, 14.5 | | 8: missed |
| `put` | 4.1, 3.7, 3.7 | The same | | 5: missed |
| `import --parity`, four workers | 2.0, 1.9, 1.9 | The same | | |

### What stands in the way

| Target | Obstacle | The measurement |
| --- | --- | --- |
| In memory | 7 GB/s allow 2.3 core-seconds per GB. Each stage hands a record to another core, for [12 to 13 bytes of memory traffic](buckets-in-memory.md#the-roofline). | 3.1 to 3.8 core-seconds per GB |
| 32 cores | tmpfs serializes the writes to each of the four output files, and the first pass is probably limited by the memory. | The merge takes 1.16 to 1.24 s on 32 cores, 1.21 to 1.35 s on 16, and 0.94 to 1.08 s with 16 disks. The first pass takes 0.8 s on both. |
| Beyond the memory | 3.5 GB/s allow 4.6 core-seconds per GB. The first pass sorts each record twice. | That pass alone takes 2.2 to 2.4 s, and the target allows 2.3 s for both. |
| TLS and parity | The same 4.6. With four workers, parity is as large as the data, and 2.3 bytes cross a socket for each sorted one. | `perf` on a loaded Xeon: 44% in the network threads, 21% in the disks', 9% in parity, and no function above 4.3%. |
| `mount` | The kernel's page cache, and five copies of each byte. | A FUSE server that answers from a constant buffer reaches [2.2 to 2.6 GB/s](mount.md#many-cores-and-the-other-commands). |
| `verify` | The target equals the plain read of the test machine, and `verify` also computes two CRCs. | The limits above. A `verify` of 100 KB takes 0.06 s (last table), and this one 0.37 s. |
| `export` | It reads, checks and writes each byte, where the copy only moves it within a core's cache. | Not profiled again |
| `put` | The client reads, hashes and checks each byte, and both ends copy it through a socket. | `perf` on a loaded Xeon: 2.7 core-seconds per GB in both processes, of the 3.2 that 5 GB/s allow, and three network threads in each. |

## `sort-file` beside DuckDB and Polars

`bench/query_file_benchmark.py --records 20000000 --threads 16 --integer-columns --memory SIZE --duckdb PATH --polars-python PATH`, at 9ccee36e, with DuckDB 1.5.1 and Polars 1.44.2.
These are seconds for 2 GB, which `dd` reads in 0.23 to 0.28 s.

| Query | Memory | `sort-file` | DuckDB | Polars |
| --- | --- | --- | --- | --- |
| Sort | 8 GiB | 0.81, 0.70, 0.88 | 2.63, 2.64, 2.75 | 2.86, 2.75, 2.89 |
| | 512 MiB | 1.94, 2.04, 2.01 | 5.03, 5.24, 5.05 | |
| Keep a tenth | 8 GiB | 0.27, 0.32, 0.28 | 0.72, 0.77, 0.83 | |
| | 512 MiB | 0.25, 0.26, 0.30 | 0.95, 0.82, 0.78 | |
| Totals | 8 GiB | 0.26, 0.29, 0.30 | 0.41, 0.46, 0.45 | |
| | 512 MiB | 0.32, 0.30, 0.34 | 0.62, 0.60, 0.59 | |

The target of three times is met in memory, with medians of 3.3 and 3.6. **Beyond the memory it is missed, with 2.5.** An earlier machine had given 1.5 s and a ratio of 3.0 there, with the three
changes that [were then removed](buckets-in-memory.md#tried-and-removed). The two states were not compared on one machine.

## Every command

`bench/command_benchmark.py --cores 32`, with `--input-gb 0.0001` and with 1 GB, at 9ccee36e, in seconds. The last column is one run of e9b9c269, before [the changes that this benchmark led to](command-times.md),
on another machine whose host was busier, so only its large differences count. All commands that are not listed took 0.02 to 0.12 s with both sizes.

| Command | 100 KB | 1 GB | 1 GB, before |
| --- | --- | --- | --- |
| `cluster start` | 1.28 | 1.54, 1.58, 1.21 | 1.13 |
| `put input input.dat` | 0.15 | 0.67, 0.52, 0.59 | 0.67 |
| `sort input sorted --key account --key time` | 0.13 | 0.92, 0.91, 0.95 | 1.20 |
| `sort input by-region --key region --key amount:desc` | 0.10 | 0.85, 0.82, 0.89 | 1.14 |
| `sort input compressed --key account --key time --compress` | 0.10 | 0.85, 0.85, 0.89 | 1.69 |
| `sort input totals --key account --sum amount --count` | 0.11 | 0.43, 0.41, 0.40 | 1.47 |
| `sort input latest --key account --unique last` | 0.10 | 0.79, 0.69, 0.72 | 1.86 |
| `sort input large --key amount --where amount>900000` | 0.10 | 0.22, 0.20, 0.20 | 0.23 |
| `sort sorted large merged --key account --key time` | 0.10 | 0.79, 0.75, 0.76 | 1.54 |
| `join sorted latest joined --key-prefix 1 --fields account,amount,right_amount` | 0.10 | 0.48, 0.45, 0.46 | 0.55 |
| `verify sorted --input input` | 0.06 | 0.14, 0.16, 0.14 | 0.17 |
| `verify compressed` | 0.06 | 0.15, 0.14, 0.16 | 0.16 |
| `get sorted /dev/null` | 0.06 | 0.38, 0.38, 0.39 | 0.45 |
| `get compressed /dev/null` | 0.08 | 0.38, 0.33, 0.35 | 0.49 |
| `get sorted /dev/null --where amount>990000` | 0.07 | 0.54, 0.50, 0.54 | 0.69 |
| `get sorted /dev/null --keys-from keys.txt` | 0.13 | 0.20, 0.18, 0.19 | 0.22 |
| `get sorted output.csv` | 0.07 | 1.09, 1.03, 1.04 | 1.25 |
| `put from-csv output.csv` | 0.11 | 1.07, 1.05, 0.98 | 4.49 |
| `get sorted output.zst` | 0.07 | 0.72, 0.72, 0.72 | 0.95 |
| `put from-zstd output.zst` | 0.10 | 1.34, 1.32, 1.23 | 4.81 |
| `export sorted files` | 0.10 | 0.24, 0.22, 0.22 | 0.27 |
| `export sorted files --format csv --compression zstd` | 0.08 | 0.51, 0.47, 0.49 | 0.58 |
| `import in-place --glob *` | 0.06 | 0.51, 0.49, 0.53 | 0.53 |
| `import copied --glob * --parity` | 0.09 | 1.95, 1.55, 1.44 | 1.76 |
| `generate generated` | 0.06 | 0.24, 0.24, 0.23 | 0.27 |
| `repair` | 0.08 | 0.12, 0.12, 0.12 | 0.13 |
| `repair --scrub` | 0.20 | 1.49, 1.37, 1.37 | 1.65 |
| `sort-file input.dat output.dat --key account --key time` | 0.02 | 2.52, 2.49, 2.25 | 2.80 |
| `sort-file input.dat output.dat --key region --replace` | 0.02 | 1.31, 1.31, 1.27 | 1.53 |
| `sort-file output.csv output.dat --key account --key time --replace` | 0.03 | 2.32, 2.06, 2.10 | 3.44 |
| `nodes retire` | 0.49 | 1.81, 1.81, 2.08 | 2.62 |
| `plan --profile ledger --nodes 400` | 0.56 | 0.57, 0.62, 0.62 | 0.70 |
| `wait detached` | 0.05 | 0.81, 0.84, 0.79 | 1.65 |
| `calibrate` | 4.25 | 4.02, 4.11, 3.92 | 4.62 |
| `cat` of the mounted dataset | 0.05 | 1.43, 1.43, 1.29 | 1.62 |
