# The figures of releases 0.4.0 to 0.5.0

The manual gives only figures of the current code, so those that earlier releases have measured are kept here. The
[method](../docs/performance.md#method) is the same. Where a section names no release, it is from the manual of 0.5.0.

## The nightly job on 400 machines

The profile `fortieth` has a fortieth of the data, memory and rates of the machines that sort 40 TB, and so the same
times. Its T2 is 500 s. These sorts of 1 TB ran on 400 separate one-core machines, with TLS, the distribution
`heavy-keys`, and default settings. The machines were labelled as eight racks, and the input had parity. A `calibrate` and a sort of 4 GB, which opened the connections, came first.

| Night | Seconds | x T2 |
| --- | --- | --- |
| All machines are healthy, and nothing limits the traffic between racks | 365.7 | 0.73 |
| Uplinks carry a third of the links, with the [faults of an ordinary night](#several-faults-together) | 957 | 1.91 |
| The same with 100 TB, and a machine destroyed after 1,435 s | 2,677 | 2.14 |

The first row is from release 0.4.0, and the others are from 0.5.0, whose [breakdown](time-breakdown-0.5.0.md)
is in the journal. All three used the direct exchange. Merge groups have not been run at this size.

## Smaller clusters

These runs of `bench/sort_benchmark.py ARGUMENTS --tls` used one busy machine with 32 cores, with the data on tmpfs and
no cgroups. The disks were at least 96% busy in all of them. The last two columns give the highest value of the runs.

| Case | Arguments | Seconds | x T2 | Disk bytes per input byte |
| --- | --- | --- | --- | --- |
| The data is 1.6 times the memory | `ratio --nodes 16` | 60.0, 60.1, 59.9 | 0.71 | 2.79 |
| The output has parity | `ratio --nodes 16 --parity` | 64.7, 64.7, 64.7 | 0.77 | 2.98 |
| The output has two replicas | `ratio --nodes 16 --output-replicas 2` | 84.3, 84.6 | 1.01 | 3.90 |
| Five keys have 30% of the records | `ratio --nodes 16 --distribution heavy-keys` | 59.9, 60.4, 60.0 | 0.72 | 2.79 |
| The input happens to be in order | `ratio --nodes 16 --distribution sorted` | 56.0, 56.2 | 0.67 | 2.55 |
| The input consists of ascending sequences | `ratio --nodes 16 --distribution sorted-runs` | 63.8, 63.7 | 0.76 | 2.85 |
| The records compress to half their size | `ratio --nodes 16 --distribution payments` | 47.2, 47.2, 47.2 | 0.56 | 2.21 |
| The data is 7.5 times the memory | `standin --nodes 8` | 103.3, 101.8 | 1.03 | 3.86 |
| The same, but 90% of it is a sorted dataset | `standin --nodes 8 --history 0.9` | 58.0, 57.3 | 0.58 | 2.13 |

The next four cases ran at the same time on an otherwise idle machine with 32 cores, also with TLS, on tmpfs and without
cgroups.

| Arguments | Seconds | x T2 | Disk bytes per input byte |
| --- | --- | --- | --- |
| `ratio --nodes 32 --distribution heavy-keys --parity --input-parity` | 67.0, 66.6, 66.6 | 0.80 | 3.02 |
| `ratio --nodes 8` | 59.9, 59.9, 59.9 | 0.71 | 2.79 |
| `ratio --nodes 8 --distribution payments` | 47.3, 47.3, 47.5 | 0.57 | 2.22 |
| `standin --nodes 2` | 101.2, 101.4, 101.3 | 1.01 | 3.86 |

Without throttling, the CPU is the limit. `unthrottled --nodes 4 --cores 2 --warm` sorted 4 GB in 2.3 to 3.1 s, with a
median of 2.7 s over 15 runs on two such machines.

With data of 4.8 times the memory, 16 separate one-core machines, each with 7.68 GB of input and 1.6 GB of memory, took
493.3 s, which is 0.96 x T2. They had three times the rates of `fortieth`, TLS, and parity on input and output.

## Faults

```sh
bench/sort_benchmark.py ratio --nodes 32 --parity --input-parity --fault destroy@33
```

With `--distribution heavy-keys` and without the fault, this takes 66.7 s on a machine with eight cores. The first pass ends after 22 s. A destroyed worker
stops answering without closing its connections, so detecting the loss takes the whole `failure_timeout` of 10 s.

The command takes 112.1 to 112.7 s in three runs on 32 cores, and 67.1 to 67.3 s without the fault. The following times
are those of release 0.4.1. They lack about 6 s in which the job restores the second parity.

| A worker is destroyed after | Seconds |
| --- | --- |
| 7 s | 91.5, 91.6, 94.3 |
| 20 s | 106.0, 105.9, 106.3 |
| 33 s | 106.0, 105.4, 104.9 |
| 47 s | 105.6, 106.3, 105.0 |
| 63 s | 102.5, 102.7, 102.4 |
| 33 s, and a second one after 80 s | 162.4, 162.0, 160.5 |

With `--input-replicas 2` instead of `--input-parity`, a loss after 20, 33 and 47 s gave 102.1, 103.9 and 103.6 s, on a
machine with 32 cores.

## Slow disks

```sh
bench/sort_benchmark.py ratio --nodes 32 --parity --input-parity --distribution heavy-keys --fault slow-disk:factor=10@20
```

Without the fault this takes 66.6 to 66.7 s, of which the first 22 s are the first pass. The cluster ran on one machine
with eight cores, without TLS or cgroups. [Slow disks](../docs/slow-disks.md) explains what the sort does. The tables give the
time of the sort in seconds.

| Fault of one disk | Before the sort | At 7 s | At 20 s | At 33 s | At 47 s | At 63 s |
| --- | --- | --- | --- | --- | --- | --- |
| `slow-disk:factor=3` | 70.0 | 71.2 | 71.5 | 69.1 | 68.0 | 67.1 |
| `slow-disk:factor=10` | 71.9 | 71.8 | 72.1 | 70.0 | 71.3 | 69.2 |
| `slow-disk:factor=100` | 71.4 | 72.1 | 72.7 | 73.9 | 70.9 | 70.9 |
| `hung-disk` | 71.2 | 72.8 | 73.0 | 73.7 | 74.1 | 71.1 |
| `dead-disk` | 70.8 | 72.2 | 71.6 | 73.9 | 73.9 | 75.2 |

Each of these cells is the worst of three runs. The cell for a factor of 100 at 47 s, and the first three rows of the next
table, are from a machine with 32 cores.

| Other cases | Healthy | With the fault |
| --- | --- | --- |
| `spread-disks`: all rates differ by up to 25% | 66.7 | 70.2, 71.3, 70.2, 70.2, 70.9 |
| `spread-disks` and `slow-disk:factor=10@33` | 66.7 | 107.4 |
| `slow-disk:factor=100@47`, and `stall-disks:duration=6@50`, which blocks half of the disks for 6 s | 66.7 | 85.4 |
| 90% of the input is already sorted (`--history 0.9`), with uniform keys and `slow-disk:factor=10@15` | 50.1 | 55.2 |
| Input with one copy, `slow-disk:factor=3` before the sort and at 7 s | | 105.3, 95.8 |
| 16 nodes, two replicas of input and output, `slow-disk:factor=10@27` | 85.2 | 97.5 |
| `standin`, `slow-disk:factor=10` before the sort and at 60 s | 116.6 | 131.3, 166.1 |

With [spread rates](../docs/slow-disks.md#spread-rates), the first pass takes the 28 s that the slowest disk needs, and the
other disks spill meanwhile. A disk that slows later then holds spilled runs, as it does on `standin` at 60 s, so the
rest of its worker's range needs [another round](../docs/slow-disks.md#spilled-runs).

## Slow links and processors

These are measured on `ratio` with 32 workers on one 8-core machine, with emulated disks, `heavy-keys`, and parity for
input and output. The kernel limits the links, with an MTU of 1500 or 9000 and queues of 20 or 500 ms. A healthy sort
takes 67.5 s. [Slow links and processors](../docs/slow-workers.md) explains the mechanism.

```sh
sudo bench/network_rig_benchmark.py ratio --nodes 32 --distribution heavy-keys --parity --input-parity \
  --scenario slow-link --scenario unchanged --scenario slow-cpu:cores=0.035@33
```

| Fault of one worker | This sort, s | The next sort, s |
| --- | --- | --- |
| Link at a tenth of its rate, from the start | 81.0 to 82.2 | 76.0 to 76.6 |
| A quarter of the CPU time that it needs, from the start | 81.2 to 82.8 | 75.7 to 76.8 |
| 2% packet loss | 66.7 to 70.7 | |
| The slow link or processor from a later moment | 75.4 to 108.1 | |
| Link at a tenth, with one copy of the input, which that link needs 142.5 s to send | 156.7 to 158.3 | 154 |

## Racks

These sorts use `ratio`, `heavy-keys` and output with parity. In both rows, each worker has the share of an uplink that
it would have in ten racks whose uplinks carry a quarter of their machines' link rates.
[Racks](../docs/racks.md#sorting-behind-slow-uplinks) explains what the sort does.

| Cluster | Without a limit, s | With limited uplinks, s | Predicted, s |
| --- | --- | --- | --- |
| 64 one-core machines in 4 racks, started by `bench/start_host.py --rack`. The network limits each pair of racks to 35.3 MB/s | 68.4, 68.3 | 76.0, 73.1, 73.0 | 72.9 |
| `bench/sort_benchmark.py ratio --nodes 32 --parity --distribution heavy-keys --racks 2 --uplink-mb 70.7`, on a busy machine with 32 cores | 65.7 | 70.2 | 70.6 |

## Several faults together

```sh
bench/night_benchmark.py --seed 801 --nights 20
```

Each seed draws a night for 64 workers in 8 racks, whose uplinks carry a third of their links. The disks' rates differ
by up to 15%. One disk is 3 times slower, another becomes 10 times slower during the sort, one link has a tenth of its
rate, and one machine is down, with its data repaired. The sorts use TLS, `heavy-keys` and parity. T2 is 84 s.

Over 20 nights, the median sort took 114.0 s, the best 108.7 s, and the worst 161.9 s. Four clusters at a time shared a
machine with 32 cores, and the four slowest nights ran together, so that machine was probably their limit.

These times, and those below, are of release 0.4.1, which kept the parity inside the racks. They do not include the
time for [sending the output through the uplinks](../docs/racks.md#sorting-behind-slow-uplinks).

With `--mtu`, the kernel limits the links and uplinks, so that packets are queued and lost:

```sh
sudo bench/night_benchmark.py --nodes 200 --mtu 9000 --memory-mb 140 --seed 901 --nights 3 --directory /dev/shm
```

On an otherwise idle machine with 32 cores, these nights took 107.3, 107.9 and 106.6 s. Each left out only the worker
with the slow link.

## Many senders to one receiver

`bench/net/incast.py --mode grants` has 400 senders transmit to one receiver through an emulated switch, as an
unprivileged user on a machine with four cores. In ten runs, the receiver got 85% to 94% of its link's rate as records,
with a median of 93%.

## Several jobs at once

These are single runs of `fortieth` on eight one-core machines without cgroups. A ninth machine ran the
coordinators and all clients. The side load is one lookup per second and one 1 MB sort every 10 s, [beside the nightly
sort](../docs/scheduling.md).

```sh
bench/side_load_benchmark.py fortieth DIR load alone side-load verify --seed 9182
```

| Run | Nightly sort | Lookup, median and 99th percentile | 1 MB sort, median and maximum |
| --- | --- | --- | --- |
| Alone | 379.3 s | | |
| Side load | 386.2 s | 0.28 s, 0.36 s | 1.11 s, 1.53 s |
| Side load, with one disk 10 times slower. The output was not read again | 425.2 s | 0.27 s, 1.31 s | 1.32 s, 3.61 s |

After
the loss of one of the eight machines, the input's protection was restored in 417 s on the idle cluster (`repair-idle`),
and in 1,141 s while sorts ran back to back (`repair-busy`).

## Lookups during a sort

`bench/side_load_benchmark.py ratio DIR load alone side-load --seed 1` looks up one key per second while a sort keeps
all disks busy.

| Measure | Seconds |
| --- | --- |
| The median lookup | 0.19, 0.20 |
| The slowest of about 70 lookups | 0.26, 0.28 |
| The sort, with the lookups | 69.9, 70.6 |
| The sort alone | 70.1 |

## Lookups on an idle cluster

`bench/lookup_benchmark.py fortieth` sorts 20 GB on eight workers of one 32-core machine, and checks every answer. With
unthrottled disks, `get --keys-from` with 10,000 keys answered 6,147, 6,857 and 6,854 keys per second. With emulated
disks, a single `get --equals` took 0.13 s, and the slowest of 100 took 0.17 s. Writing the key index made a sort of
`ratio` on eight workers take 1.001 times as long, over three runs each.

## Import with parity

`bench/import_benchmark.py ratio` times `import --parity` on one machine with emulated disks and links, one run for each
row. The bound is the time that the busiest disk or uplink needs.

| Options | Seconds | x bound |
| --- | --- | --- |
| None: 16 workers, one file on each disk | 46.5 | 1.03 |
| `--shape unequal` | 67.4 | 1.01 |
| `--shape one-worker` | 111.0 | 1.03 |
| `--nodes 8 --file-kb 100` | 64.5 | 1.12 |
| `--nodes 8 --file-kb 100 --shape unequal` | 102.9 | 1.11 |
| `--racks 8 --uplink-mb 13.25` | 65.8 | 1.04 |
| `--racks 8 --uplink-mb 17.7 --shape unequal` | 73.6 | 1.14 |
| `--racks 4 --uplink-mb 26.5 --shape unequal` | 76.7 | 1.07 |
| `--slow-factor 10 --rate-factor 2` | 105.8 | 1.01 |
| `--slow-factor 10 --slow-disk-input 0` | 52.7 | 1.16 |

With `--slow-factor 10`, one disk is 10 times slower. The bound is then the time to read its files once, which for an
average share is 4.7 times a healthy import. In the last row that disk has no files.

The emulation does not charge the read that recognizes each file's format. On hard disks that is one more seek for each
file, unless you pass `--record-format binary`.

## A year of nights in the catalog

`bench/catalog_year_benchmark.py` loads synthetic manifests of 365 nights on 400 machines into a real etcd and leader,
without workers. In one run on eight cores, they took 1.03 GB in etcd and 22 GB in the leader.

| Operation | Seconds |
| --- | --- |
| `ls` | 0.5 |
| `catalog backup` | 30 |
| `catalog restore` | 109 |
| A new leader loads the catalog | 61 |
| The same after a rotation of the credentials | 180 |

## Comparison with Spark

Spark 4.1 was tuned for this job, with the Tungsten shuffle, a serializer for fixed-size records, and a sort by key
prefix. Its sort is neither stable nor encrypted. Both systems wrote one copy, and all outputs were verified. The disks
were limited from outside both programs. These comparisons were made with pipesort 0.3.0.

| Setup | pipesort, s | Spark, s | Speed-up |
| --- | --- | --- | --- |
| Two nodes, each with 3.12 GB of input, 2 GB of memory and four modelled hard disks of 25 MB/s. The systems ran alternately | 83.1, 83.3 | 153.2, 154.9, 155.7 | 1.84 to 1.87 |
| Eight one-core machines, each with 6 GB of input, 2.8 GiB of memory and a disk capped at 100 MiB/s. Each run had other machines | 143.2, 175.5, 175.9 | 234.3 | 1.33 to 1.64 |

In the first setup, pipesort moved 2.6 disk bytes per input byte, and Spark 4.1. In the second, the single core was the
limit, because it also carried the machine's network tunnel.
