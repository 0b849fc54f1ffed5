# Measurements of release 0.2.0

The manual of 0.2.0 (commit 275a192) had benchmark tables on seven pages. They are kept here with their methods, targets
and misses (in bold). The tables are verbatim; only links and one chart were dropped. Columns named `baseline` are commit
4c7fd6a. "Deferred" runs are the mechanism that [rereading](rereading.md) has replaced. Current figures are in
[docs/performance.md](../docs/performance.md).

Figures that stood in the prose of other pages:

- The transport's thread pool cost 30% to 50% more CPU time per byte than the event loop alone.
- On processors with VAES and AVX-512, the AES-GCM of `libipsec-mb` was almost five times as fast as that of OpenSSL 3.0.
- 500 sorts of the chaos test on 10 clusters took about four minutes on 32 CPUs.

## Sorts (performance.md)

Times run from submit to published manifest, sampling and syncs included. T2 is the time of a perfect two-pass sort:
4 x input per node / disk bandwidth per node. Scaling has large clusters, datasets the
other jobs, and planning the projections.

### Method

```sh
bench/sort_benchmark.py ratio --nodes 16 --cgroup --runs 3     # on one machine
```

The benchmark generates input with a new seed, sorts it with default settings, verifies the output, and prints the time,
its ratio to T2 and to the bound, disk and link utilization, CPU seconds per GB and peak memory. Input is read with
`O_DIRECT` and has no stored samples. For several machines, run `bench/start_host.py` on each, and pass `--cluster`.

| Profile | Input per node | Memory | Emulated disks (8 ms per seek) | Emulated link | T2 |
| --- | --- | --- | --- | --- | --- |
| `ratio` | 420 MB | 256 MiB | 4 x 5 MB/s | 250 Mb/s | 84 s |
| `standin` | 2 GB | 256 MiB | 4 x 20 MB/s | 1 Gb/s | 100 s |
| `thousand` | 2 GB | 256 MiB | 4 x 5 MB/s | 250 Mb/s | 400 s |
| `fullspeed` | 6.25 GB | 4 GB | 4 x 200 MB/s | 10 Gb/s | 31 s |

Unless a section says otherwise, the workers ran on four two-core AMD EPYC virtual machines with TLS, each in a 256 MiB
memory cgroup, under emulated disks and links. The machines' network is tunnelled through their own cores,
and their processors differ by up to 2x. Each figure is one run; bold ones miss their target.

### The main job

| Arguments | Seconds | x T2 | Target |
| --- | --- | --- | --- |
| `ratio --nodes 16` | 69.9, 70.0, 70.2 | 0.83 to 0.84 | 0.90 |
| `ratio --nodes 16 --distribution payments` | 48.7, 48.7, 48.9 | 0.58 | 0.62 |
| `ratio --nodes 16 --output-replicas 2` | 93.3, 93.4, 93.4 | 1.11 | 1.18 |
| `standin --nodes 8` | 106.1, 106.3, 106.7, 106.7, 106.8, 107.0 | 1.06 to 1.07 | 1.10 |

Disks are 96% to 98% busy. A worker's peak RSS is at most 255 MiB here, and 257 MiB in the tables below. That includes 21 MiB
of program and library pages, which the kernel can reclaim, so the cgroup's limit holds. On `ratio` a node moves 3.2 disk bytes per input byte
instead of 4, because runs that fit in memory are never written.

### Faults

`ratio --nodes 16 --input-replicas 2` takes 70.5 s without a fault. A destroyed worker is stopped with `SIGSTOP`, so its
detection takes the whole failure timeout of 10 s.

| `--fault`, `--fault-seconds` | Seconds | Target |
| --- | --- | --- |
| `destroy`, 14 (20% of the job) | 103.3 | 114.2 |
| `destroy`, 35 (50%) | **114.6** | 114.2 |
| `destroy`, 66 (95%) | 101.4 | 114.2 |
| `failover`, 14 | 70.5 | 85.6 |

The 50% case is close to the worst: the exchange is nearly over, so all nodes wait out the timeout and then receive the
lost node's whole input a second time.

### Skew

`standin --nodes 8 --distribution D`, relative to 106 s for `uniform`. Ratios are those of the worst run.

| Distribution | Seconds | x uniform | Largest partition / mean | Targets |
| --- | --- | --- | --- | --- |
| `heavy-keys` | 105.6 | 1.00 | 1.006 | 1.05, 1.03 |
| `zipf` | 104.6 | 0.99 | 1.009 | 1.05, 1.03 |
| `all-equal` | 98.8 | 0.93 | 1.002 | 1.05, 1.03 |
| `shared-prefix` | 101.2 | 0.96 | 1.007 | 1.05, 1.03 |
| `long-shared-prefix`, `--key 0:64` | 77.2 | 0.73 | 1.006 | 1.05, 1.03 |
| `sorted` | 105.3 | 0.99 | 1.001 | 1.05, 1.03 |
| `reversed` | 106.1, 110.7 | 1.04 | 1.001 | 1.05, 1.03 |
| `clustered` | 109.9 | 1.04 | 1.039 | 1.10, 1.10 |
| `sorted-runs` | 110.1 | 1.04 | 1.036 | 1.10, 1.10 |
| `periodic` | 110.8 | 1.05 | 1.046 | 1.10, 1.10 |

Inputs with repeated key bytes are faster because their runs compress, which cannot be turned off on a cluster. `reversed`
sends each node's input to a single peer. Plain TCP between two of these machines often reaches only 44 to 58 MB/s, and a
worker needs 42 MB/s, so that row depends on the machines.

`build/skew_balance` compares the largest partition, relative to the mean, with splitters that are keys alone and with
sort keys. It uses 200,000 records per node.

| Distribution | Keys alone, 8 nodes | Keys alone, 400 nodes | Sort keys, 8 nodes | Sort keys, 400 nodes |
| --- | --- | --- | --- | --- |
| `heavy-keys` | 1.22 | 24.9 | 1.004 | 1.014 |
| `zipf` | 1.03 | 20.8 | 1.005 | 1.015 |
| `all-equal` | 8 | 400 | 1.012 | 1.012 |
| `sorted`, `reversed`, `shared-prefix` (worst) | 1.011 | 1.023 | 1.011 | 1.014 |

### Stragglers and mixed hardware

`standin --nodes 8`. The fault makes one disk, or all disks of one node, three times slower without telling the planner.

| Fault | Seconds | x fault-free | Target or floor |
| --- | --- | --- | --- |
| `slow-disk` from the start | 130.8 | 1.23 | 1.30 |
| The same with `--input-replicas 2` | 109.6 | 1.03 | 1.10 |
| `slow-disk` after 50 s | 129.7, 129.7 | 1.22 | 1.30 |
| `slow-node` from the start | 141.5, 141.9 | 1.34 | Floor 130 s: 75 s to scan its input, then the merge on 7 nodes |
| The same with `--input-replicas 2` | 118.0 | 1.11 | Floor 105 s |
| `slow-node` after 50 s | 147.9 | 1.40 | Floor 122 s: it needs 72 s to read its runs |
| The link of one machine (two workers) capped at a third | 106.9, 106.9 | 1.01 | The capped link still carries the exchange |
| Two nodes at half speed and one with 3 disks, `--calibrate`, 8 machines | 134.8 | | 1.10 x the bound of 122.6 s; target 1.12 |

The last two rows were measured with version 0.1.0. The mixed bound lets each node write its own range. It would be 114 s if output could move between nodes for free.

`build/disk_policy_benchmark --benchmark_filter=slow` shows one node's disk traffic with one slow disk of four: 3.05 x T2
with fixed striping, and 1.43 and 1.46 x T2 with adaptive placement.

### Seek collapse

`build/seek_collapse DIRECTORY` merges 500 runs of 16 MB from one emulated 200 MB/s disk, on one machine.

| Options | MB per seek | MB/s | Target |
| --- | --- | --- | --- |
| `--memory 256MiB --read-size 128KiB` | 0.14 | 16.3 | Under 20 (the collapse) |
| `--memory 256MiB` | 0.84 | 69.0 | 60 |
| `--memory 2GiB` | 5.26 | 153.1 | 150 |

Default planning gives 17 runs on `standin`, where the merge keeps 92% of the disks' bandwidth. Ten times that data
(`unthrottled --nodes 1 --input-mb 20000 --cgroup`) completes in 256 MiB.

### CPU, full disk rates and latency

On an idle 32-core AMD EPYC virtual machine without AVX-512, with `--cgroup`, alternating with commit 4c7fd6a (`baseline`).

| Arguments | Result | `baseline` | Target |
| --- | --- | --- | --- |
| `unthrottled` (8 nodes, no TLS) | **3.92, 4.02, 4.13** core-seconds per GB | 5.20, 5.33, 5.99 | 2.5 |
| `fullspeed --nodes 2 --tls --cores 4` | **1.05, 1.08, 1.11** x T2 | | 0.92 |
| The same on a machine with a faster disk, and AVX-512 | 0.90, 0.91, **0.93** x T2 | | 0.92 |
| `unthrottled --input-mb 0.125` (1 MB in all, no cgroup) | 0.028, 0.033, 0.034 s | 0.030, 0.031, 0.032 | 0.3 |

Of the CPU time, the first pass takes about 2.2 core-seconds per GB, TCP about 1.2 and the merge about 0.6. Run
compression's probes add 1% to 2% to the sort stage on incompressible data, which is about 0.2% of the job.

`fullspeed` needs 1.6 GB/s from the file system under the emulated disks, which one virtual disk does not always
sustain. The disks are 93% to 97% busy in all these runs.

`build/exchange_benchmark --members 6 --tls` moves 700 to 810 MB/s each way through one network thread with AVX-512, and
415 to 510 MB/s without. A worker with 4 or more `threads` adds transfer threads, and with AVX-512 then reaches 1,150 to
1,200 MB/s on an emulated 10 Gb/s link (busy machine).

With `standin --nodes 2` on a busy machine, records of 16, 1,000 and 65,536 bytes take 1.00, 1.11 and 1.16 x the disk bound,
with short or long keys.

### Peers

**Spark 4.1.2**, whose jobs are neither stable nor encrypted. Eight one-core machines with 6 GB each; real disks capped from
outside at 100 MiB/s for reads and for writes, so the bound is 114 s. All ran on the same machines, and were verified.

| System | Seconds | Speed-up of pipesort | Target |
| --- | --- | --- | --- |
| pipesort (`unthrottled --input-mb 6000 --calibrate`, 640 MiB, TLS) | **150, 154, 166** | | 126 s |
| Spark, tuned | 248 | **1.49 to 1.65** | 1.75 |
| Spark, stock | 423 | **2.54 to 2.82** | 2.8 |

The one core is the limit. On the slowest of these machines, plain TCP with nothing else running needs the whole core for
63 MB/s each way, which is 83 s for a worker's share; the worker itself takes another 28 to 32 s on average. pipesort
defers half of the exchange, so that the tunnel works during both passes.

**`sort-file`** (`bench/file_benchmark.py`): 4 GB with `--memory 256MB` on an idle 32-core machine, cold cache, synced
output, in a 600 MB cgroup, alternating with the peers, whose outputs were not checked. The disk bound is measured before each
run; the disk's speed varies, so a sort can beat it.

| Threads | pipesort, s | Disk bound, s | STXXL 1.4.1, s | Speed-up | DuckDB 1.5.1, s | Speed-up |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 5.1, 5.6, 5.8 | 8.3, 7.8, 5.4 | 13.7, 11.8, 11.1 | 2.7, 2.1, 1.9 | 32.0, 33.2, 30.7 | 6.3, 5.9, 5.3 |
| 4 | 5.7, 6.3, 5.2 | 7.6, 8.1, 6.4 | 10.7, 11.6, 9.4 | 1.9, 1.8, 1.8 | Out of memory | |

The targets are 2 x STXXL or within 10% of the disk bound, and 4 x DuckDB. Without a cgroup, DuckDB's temporary files stay
in the page cache, and the speed-up over it is 2.95 to 3.99. `sort-file` is at the disk's limit, so more threads gain
nothing there. `--threads` counts sorting threads: with 1 it uses up to 1.3 cores, because I/O and spilling have their own.

## Scaling (scaling.md)

### On separate machines

Each machine runs `bench/start_host.py PROFILE --workers W --cgroup`, and the first one `bench/sort_benchmark.py PROFILE
--nodes N --cluster DIRECTORY`. Measured on three-core AMD EPYC virtual machines with TLS, emulated disks and links, and a
256 MiB cgroup per worker. Their network is tunnelled through their own cores, and their processors differ by up to 2x.
Performance describes the profiles, and has the 16-worker figures.

| Profile | Workers (machines) | Condition | Seconds | x T2 | Target |
| --- | --- | --- | --- | --- | --- |
| `ratio` | 400 (100) | First job of the processes | 75.6, 76.0, 76.1 | 0.90 to 0.91 | 0.95 |
| `ratio` | 400 (100) | Later jobs | 75.4, 78.9 | 0.90, 0.94 | 0.95 |
| `ratio` | 400 (100) | `--exchange direct`, a later job | 76.7 | 0.91 | |
| `ratio` | 400 (100) | `heavy-keys` | 77.2, 77.4, 78.9 | 0.92 to 0.94 | 1.00 |
| `ratio` | 400 (100) | 2 input replicas, one slow disk | 77.9 | 0.93 | |
| `ratio` | 400 (100) | The same, and one machine destroyed in the exchange, or in the merge | 103.5, 102.5 | 1.23, 1.22 | 1.5 |
| `thousand` | 8 (2) | | 406.5, 410.0 | 1.02, 1.03 | |
| `thousand` | 1,000 (200) | 2 TB, first job of the processes | 419.8, 421.4 | 1.05 | 1.20 |
| `thousand` | 1,000 (200) | `--exchange direct`, a later job | 428.0 | 1.07 | |

The planner chooses the two-hop exchange for 400 and 1,000 workers. All outputs were
verified, and no live worker was lost or evicted. The largest partition was at most 1.021 x the mean without a lost machine,
and 1.03 x with one. In the 2 TB sorts no worker exceeded 251 MiB (255 MiB with the direct exchange), and the coordinator
136 MiB.

- 1,000 workers take at most 1.04 x the time of 8, against a target of 1.10. Most of the difference is in the exchange,
  208 to 211 s.
- Two hops gain about 2% at 1,000 workers, and nothing measurable at 400. They need a fifth of the connections.
- The machines need spare CPU for their tunnel: four or five workers kept more than one core busy in the exchange.
- 256 MiB workers pay for their connections and batches with retained runs. On 64 GB nodes that cost is negligible.

### On one machine

```sh
bench/scale_benchmark.py --nodes 10 100 400 1000 [--tls] [--compare]
```

For each node count the benchmark starts a local cluster of 256 MiB workers with one unthrottled disk each. It sorts one
record per node, which opens the connections, and then 2 MB per node of uniform and of skewed keys. It verifies every
output, and fails if a worker is lost or evicted. `--compare` also compares each output with NumPy's stable sort.

Measured in one run each, on an idle 32-core AMD EPYC virtual machine. All workers share those cores, so the times show
the cost of coordination, not the speed of a real cluster. 400 and 1,000 nodes use the two-hop exchange. Without TLS unless
stated:

| Nodes | 10 | 100 | 400 | 1,000 |
| --- | --- | --- | --- | --- |
| `cluster start`, s | 0.7 | 1.3 | 2.1 | 4.1 |
| Sockets of worker 0 | 11 | 101 | 40 | 87 |
| First sort, which opens the connections, s (with TLS) | 0.02 (0.04) | 0.17 (0.56) | 0.48 (1.1) | 1.7 (4.8) |
| Growth of a worker's memory in that sort, MiB (with TLS) | 4.2 (4.5) | 4.5 (6.5) | 6.0 (6.7) | 6.4 (7.6) |
| Sort of `uniform`, s (with TLS) | 0.06 (0.07) | 0.41 (0.45) | 1.6 (1.8) | 9.0 (5.7) |
| Of which sampling and splitter selection, s | 0.03 | 0.19 | 0.79 | 3.0 |
| Of which publication, s | 0.002 | 0.006 | 0.037 | 0.095 |
| Mean data frame, kB | 119 | 21 | 98 | 51 |
| Coordinator CPU, s | 0.02 | 0.12 | 0.82 | 3.7 |
| Messages to the coordinator, with heartbeats | 89 | 984 | 4,090 | 18,066 |
| All messages to one worker, kB | 1.2 | 8.5 | 34 | 84 |
| Output manifest as JSON, kB | 3.8 | 36 | 144 | 360 |
| Sort of `heavy-keys`, s (with TLS) | 0.06 (0.06) | 0.37 (0.41) | 1.4 (1.6) | 4.6 (4.8) |
| Largest partition of any sort / mean | 1.001 | 1.004 | 1.010 | 1.016 |
| Largest worker's peak RSS, MiB (with TLS) | 45 (44) | 44 (46) | 50 (51) | 58 (58) |
| Coordinator's peak RSS, MiB (with TLS) | 26 (26) | 28 (29) | 45 (54) | 89 (114) |

- A peer costs a worker one connection and 2 KiB, or 22 KB with TLS, besides the kernel's socket. Connections are kept
  between jobs, so only the first sort pays for handshakes.
- Every worker gets the lists of members and ranges, 84 bytes per member in all, so the coordinator's traffic is
  quadratic: 84 MB per sort at 1,000 nodes.
- No worker was lost or evicted. Nor was one with `--nodes 1000 --tls --exchange direct` on 16 cores, where half a million
  handshakes make the first sort take 83 s; see overload.
- 2 MB does not fill a worker's memory, so these peaks do not test its budget.
- A sort is refused, with the value needed, if a worker's descriptor limit is below 256 + 2 per member, or if its memory
  is too small for the member count. A worker refuses to start below 512 descriptors, or in a cgroup smaller than its
  `memory`.
- 1,000 workers with one disk each take about 11,000 threads, and with a direct exchange one million sockets. With more disks, check
  `kernel.pid_max` first: `cluster start` does not.

## Dataset jobs (datasets.md)

```sh
bench/dataset_benchmark.py standin --nodes 4 --input-mb 240
```

Measured under the emulated disks and links of the profiles, in one run each on a busy 32-core
machine. Each cell has the time and its ratio to the bound, in bold above the target of 1.25. The bound is the time to move
the bytes on all disks without a seek. The client's file is in memory, streams go through `cat`, and the client's link is
not throttled.

| Job | `standin`, 4 x 240 MB | `standin`, 3 x 800 MB | `ratio`, 16 x 60 MB |
| --- | --- | --- | --- |
| `put --replicas 1` | 3.5 s, 1.15 | 10.4 s, 1.04 | 3.8 s, **1.25** |
| `put --replicas 2` | 6.8 s, 1.13 | 21.5 s, 1.07 | 7.9 s, **1.31** |
| `put - --replicas 1` | 3.9 s, **1.30** | 11.8 s, 1.18 | 4.0 s, **1.35** |
| `put - --replicas 2` | 7.6 s, **1.26** | 23.5 s, 1.18 | 7.9 s, **1.31** |
| `get` to a file, sorted dataset | 3.2 s, 1.08 | 10.5 s, 1.05 | 3.5 s, 1.16 |
| `get` to a file, generated dataset | 3.2 s, 1.07 | 10.2 s, 1.02 | 3.1 s, 1.05 |
| `get` to a file, uploaded dataset | 3.1 s, 1.05 | 10.2 s, 1.02 | 3.1 s, 1.04 |
| The same with 2 replicas | 3.2 s, 1.07 | 10.4 s, 1.04 | 3.7 s, 1.25 |
| `get NAME -`, sorted dataset | 5.2 s, **1.37** | 22.3 s, **1.34** | 6.1 s, **1.45** |
| `get NAME -`, generated dataset | 5.5 s, **1.30** | 28.7 s, **1.49** | 5.8 s, **1.36** |
| `get NAME -`, dataset from `put -` | 3.5 s, 1.18 | 11.6 s, 1.16 | 3.7 s, 1.24 |
| The same with 2 replicas | 3.5 s, 1.18 | 11.6 s, 1.16 | 3.7 s, 1.24 |
| `generate --replicas 1` | 3.3 s, 1.09 | 10.1 s, 1.01 | 3.8 s, **1.26** |
| `generate --replicas 2` | 6.5 s, 1.07 | 20.9 s, 1.05 | 7.5 s, **1.25** |
| `verify`, generated dataset with 2 replicas | 3.1 s, 1.02 | 10.2 s, 1.02 | 3.3 s, 1.10 |
| `verify`, sorted dataset | 3.2 s, 1.05 | 11.2 s, 1.12 | 3.2 s, 1.06 |
| `export`, sorted dataset | 6.5 s, 1.08 | 21.3 s, 1.06 | 6.5 s, 1.09 |
| `import --replicas 2` | 6.6 s, 1.10 | 21.5 s, 1.07 | 7.5 s, 1.24 |
| `repair` after the loss of one node | 4.4 s, 1.11 | 21.8 s, 1.09 | 1.3 s, **1.61** |

Each replica file costs about five seeks, and each job a few tenths of a second to start and commit, so short jobs and
files of a few MB are further from their bound. With 320 MB per node, `repair` on `ratio` takes 1.07 x its bound.

`get NAME -` must deliver records in order, and reads at most 512 MiB ahead. With much larger partitions it therefore runs
at the rate of one node's disks for a sorted dataset, and of one disk for a dataset of large files. Its bound above
allows for that. To use all disks, `get` to a file, or run one `get --partition` for each partition.

On `unthrottled --nodes 4 --input-mb 400`, all workers share one real disk, and the bound comes from the rate at which
`dd` writes to it. A stream's bound is at least the time of `cat | cat`. `get` to a file in memory takes 1.07 to **1.42** x
that bound, at 0.7 to 0.9 GB/s, because the kernel serializes the writes of one file. All other jobs take less than it.

## The cost model (planning.md)

### Accuracy

```sh
bench/plan_benchmark.py [NAME...] --directory /dev/shm
```

It prints the prediction beside the measurement, phase by phase. One run each, on 2 to 9 nodes of a 32-core AMD EPYC
machine. The disks and links of these configurations are emulated, and no constant was fitted to them:

| Bottleneck | Name | Predicted, s | Measured, s | Error |
| --- | --- | --- | --- | --- |
| disk | `standin`, `ratio`, `thousand` (with less input) | 22.6, 43.2, 64.5 | 22.9, 44.1, 65.8 | -1%, -2%, -2% |
| disk | `ratio-payments` | 45.5 | 48.1 | -5% |
| disk | `memory-64`, `memory-1024` (MiB) | 30.1, 13.5 | 30.9, 13.3 | -3%, +1% |
| disk | `disks-1`, `disks-12` | 31.5, 24.7 | 30.6, 25.5 | +3%, -3% |
| disk | `record-16`, `record-4096` | 24.6, 21.8 | 24.1, 23.4 | +2%, -7% |
| disk | `replicas-3`, `slow-disk`, `lost-node` | 25.5, 32.8, 43.2 | 26.7, 32.2, 45.0 | -5%, +2%, -4% |
| disk | `fullspeed`, on a busy machine | 25.6 | 28.8 | **-11%** |
| link | `link-direct`, `link-memory`, `link-replicas` | 27.5, 16.4, 21.0 | 28.0, 17.3, 22.7 | -2%, -5%, -7% |
| link | `two-hop` | 15.8 | 15.8 | 0% |
| link | `link`, `link-slower`, which defer runs | 24.2, 32.9 | 25.9, 33.7 | -7%, -2% |

With deferred runs, only the sum is reliable: in `link-slower` the exchange took 13 s instead of 23 s, and the merge 20 s
instead of 9 s.

**CPU-bound predictions can miss by 25%.** These runs have no throttles, files on tmpfs and one core per worker unless
stated, on a quiet machine. The CPU constants were fitted to them:

| Name | Predicted, s | Measured, s | Error |
| --- | --- | --- | --- |
| `cpu`, `cpu-tls`, `cpu-replicas` | 6.5, 5.7, 6.3 | 6.2, 6.3, 6.8 | +4%, -9%, -7% |
| `cpu-record-16`, `cpu-record-1000` | 6.9, 5.0 | 6.5, 4.6 | +7%, +10% |
| `cpu-in-memory`, `cpu-small-memory` | 5.9, 7.5 | 7.4, 10.0 | **-21%, -25%** |
| `cpu-2-cores`, `cpu-4-cores` | 7.3, 4.8 | 6.2, 5.7 | **+18%, -14%** |

Cores that other work shares made such sorts up to twice as slow. A prediction for a live cluster assumes incompressible
records, and is only as good as its calibration: workers that started beside heavy disk traffic gave 47 s for a sort of
24 s. Run `calibrate` on an idle cluster.

On separate machines the errors were -3% to -4% for `standin` on 8 nodes, -1% for `ratio` on 16, -3% to -8% on
400, and -2% to +4% for `thousand` on 1,000. The model assumes that reads and writes share a disk's time, and knows nothing
of a network that costs CPU time. For the capped one-core machines, where neither holds, it
predicted **240 to 251 s** for sorts of 150 to 166 s.

### Projections

From `plan --profile ledger`; none of these is measured. `ScaleTest` runs the real planner, splitter selection and
manifest code on the metadata of the last row, 4e12 records.

| Job | Options | Seconds | x T2 | Bottleneck |
| --- | --- | --- | --- | --- |
| 40 TB on 400 nodes | `--nodes 400` | 384 | 0.77 | disk |
| with TLS | `--tls` | 384 | 0.77 | disk |
| with compressible records | `--compression-ratio 2` | 264 | 0.53 | disk |
| with compressible records and TLS | `--compression-ratio 2 --tls` | 264 | 0.53 | disk |
| with 2 output replicas | `--replicas 2` | 516 | 1.03 | disk |
| with a node lost halfway | `--input-replicas 2 --replicas 1 --lose-node-at 0.5` | 517 | 1.03 | disk |
| with one slow disk | `--slow-disk 3` | 575 | 1.15 | disk |
| with one slow disk and 2 input replicas | `--slow-disk 3 --input-replicas 2 --replicas 1` | 385 | 0.77 | disk |
| on a 4:1 oversubscribed network | `--oversubscription 4` | 443 | 0.89 | link |
| 400 TB on 1,000 nodes | `--nodes 1000 --size 400TB` | 2,019 | 1.01 | disk |

## The exchange (protocol.md)

`build/exchange_benchmark` runs the exchange alone, with a process per member. `bench/net/count_packets.py COMMAND` (as root)
counts the TCP packets of any command: the exchange sends 27 per MB at an MTU of 60,000, acknowledgements included.

`exchange_benchmark --members 6 --tls`, on a 32-core AMD EPYC virtual machine with AVX-512 and some other load. Rates
exclude a member's own pages, and are the range of at least three runs.

| Options | MB/s each way | The same with `--cpus 1` |
| --- | --- | --- |
| None | 780 to 1,500 | 700 to 810 |
| `--link-bytes-per-second 1250e6` | 1,150 to 1,200 | 720 to 790 |
| `--page-size 8192 --send-pages 2048 --receive-pages 2048` | 740 to 920 | 560 to 610 |

`bench/net/incast.py` (as root) runs the exchange with
400 senders and one receiver in network namespaces, through a 1 Gb/s switch port with a 128 KiB buffer, over TLS.
Measured on a 32-core AMD EPYC virtual machine, idle for the first row and at a load of 20 to 25 for the second:

| Grants | Runs | Goodput, of the link rate | Drops | Retransmits | Receiver's peak RSS |
| --- | --- | --- | --- | --- | --- |
| Default limits | 3 | 85.3% to 86.6% | 867 to 1,339 | 36,000 to 42,000 | 24 MB |
| Unlimited | 3 | 20% to 77% | about 220,000 | about 300,000 | 120 MB |

The goodput is below the target of 90%, and falls to 41% to 84% at higher loads, because the test network needs up to
three cores. Most retransmits with grants come from packet reordering between those cores, not from drops.
TCP itself can reach 95.6%. A connection takes about 2 KB of process memory, or 22 KB with TLS.

## Disk scheduling (emulation.md)

Time relative to T2 for the disk traffic of a two-pass sort, on 2 / 4 / 8 emulated disks of 20 MB/s with 4 ms seeks
(`build/disk_policy_benchmark`):

| Input lies on | Request size | Time-sliced sharing (used) | Separate read and write roles |
| --- | --- | --- | --- |
| All disks | 200 KiB | 1.10 / 1.11 / 1.11 | 1.14 / 1.14 / 1.16 |
| All disks | 1,200 KiB | 1.02 / 1.02 / 1.02 | 1.24 / 1.10 / 1.07 |
| Half of the disks | 200 KiB | 1.01 / 1.02 / 1.02 | 1.01 / 1.01 / 1.02 |
| Half of the disks | 1,200 KiB | 1.03 / 1.03 / 1.04 | 1.03 / 1.03 / 1.04 |

On the virtual disk of a shared AMD EPYC machine, one directory with 4 requests in flight wrote 2.5 GB/s and read
2.8 GB/s in 1 MiB requests, and 4.5 and 4.7 GB/s in 4 MiB requests (`build/disk_throughput_benchmark`).

## Failover (catalog.md)

Measured time from the fault until the next small job is published, with the default timeouts, 8 workers, 2 coordinators
and 3 etcd members on one busy 32-core machine (`bench/failover_benchmark.py --directory DIR`, three runs):

| No fault | Leader stopped | Leader restarted | Leader killed or paused | etcd member killed | etcd member paused |
| --- | --- | --- | --- | --- | --- |
| 0.1 s | 0.4 s | 0.3 s | 5.7 to 5.9 s | 0.1 to 2.3 s | 1.2 to 6.7 s |
