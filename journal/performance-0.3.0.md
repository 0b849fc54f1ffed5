# The performance page of release 0.3.0

The manual gives only current figures, so its page from release 0.3.0 (commit de27841) is kept here. Only the links were dropped. Its last
sentence is wrong: parity sends each output byte to one other node, and a fourteenth as much on to a second.

Times run from submit to published manifest, sampling and syncs included. T2 is the time of a perfect two-pass sort:
4 x input per node / disk bandwidth per node. A sort can be faster, because it reads input again
instead of writing runs.

## Method

```sh
bench/sort_benchmark.py ratio --nodes 16 --cgroup --tls --runs 3     # on one machine
```

The benchmark generates input with a new seed, sorts it, and verifies the output. Input is read with `O_DIRECT` and has no
stored samples. Outputs have one copy unless a row says otherwise. For several machines, run `bench/start_host.py` on each,
and pass `--cluster`.

Workers ran on AMD EPYC virtual machines with TLS, in memory cgroups, with the emulated disks and links of a
profile. `tenth` had a two-core machine for each worker, and `ratio` one machine for all, in some rows on tmpfs without cgroups.
Each figure is one run. `bench/` has more.

## The nightly job

`tenth` has a tenth of the sizes and rates of `ledger` (40 TB on 400 machines), and so the same times. Nothing has run at the
full rates on more than a few nodes. The keys are `heavy-keys`, and input and output have parity.

| Machines | Seconds | x T2 |
| --- | --- | --- |
| 16 | 344.5, 346.3 | 0.69 |
| 16, one stopped at 325 s | 534.0 | 1.07 |
| 100 | 352.5 | 0.70 |

No sort of `tenth` on 400 machines has reached its manifest, because the test bed lost a machine every few minutes. One first round
ended after 369 s.

## Smaller clusters

| Arguments | Seconds | x T2 | 0.2.0 |
| --- | --- | --- | --- |
| `tenth --nodes 8` | 320.7, 320.9, 321.2 | 0.64 | 376.3, 376.4, 377.6 |
| The same with a quarter of the link | 379.0 | 0.76 | |
| `ratio --nodes 16` | 59.9, 60.1, 60.1 | 0.71 | 69.8, 70.0, 70.1 |
| The same with `--parity` | 64.8, 64.8, 64.9 | 0.77 | |
| The same with `--output-replicas 2` | 85.3 | 1.02 | 93.5 |
| A quarter of the link: one copy, parity, two replicas | 70.4, 118.8, 115.6 | 0.84, 1.41, 1.38 | 81.5 (one copy) |
| `standin --nodes 8`, on one machine; on eight | 102.6, 103.0, 103.3; 105.0 | 1.03; 1.05 | |
| `standin --nodes 4`, on one machine, with a quarter and a sixth of the link | 104.1, 124.9 | 1.04, 1.25 | 107.3, 130.4 |
| `ratio --nodes 4 --largest-file 0.47`, at 1.06 x its bound | 198.0, 198.0 | 2.36 | 199.7 |

On `tenth`, disks are 99% busy, and move 2.54 bytes per input byte. The model predicts the disk-bound rows
within 2%, and is up to 9% too low on slow links. On `ratio`, parity adds 0.15 bytes per output byte
and 38% CPU time, and raises link use from 22% to 43%.

With `ratio --nodes 16 --distribution D`:

| Distribution | Seconds |
| --- | --- |
| `payments`, which compresses 2x | 47.1, 47.2, 47.4 (0.2.0: 48.6, 48.6, 48.9) |
| `shared-prefix`, `reversed`, `all-equal`, `heavy-keys`, `zipf` | 60.6, 57.5, 59.1, 60.4, 62.2 |
| `sorted`, six runs; `clustered` | 55.6 to 55.8, and once 67.3; 59.9, 60.2 |
| `sorted-runs`, eleven runs; `periodic`, six | 63.0 to 64.5; 63.4 to 65.1 |

On `ratio --nodes 5`, without TLS or cgroups, `--key 0:8:int-le` takes 62.4 to 62.7 s, and byte keys 61.3 to 61.7 s, with or
without `--unique`.

Merging (`standin --nodes 8 --history 0.9`, without cgroups) takes 57.1 to 57.5 s (0.57 x T2). New keys above
the history (`--distribution all-ones --key 0:16`) take 73.1 to 74.3 s.

`bench/scale_benchmark.py --nodes 1000 --tls --compare` sorts 2 GB of `heavy-keys` with parity in 6.0 to 6.1 s on 32 cores,
within 125 MiB per process.

## Faults

`ratio --nodes 16 --input-replicas 2`, which takes 61 s without a fault. A destroyed worker is stopped with `SIGSTOP`, so its
detection takes the whole failure timeout of 10 s. A slow disk has a third of its rate.

| `--fault`, `--fault-seconds` | Seconds |
| --- | --- |
| `destroy`, 6 | 82.2, 82.3, 82.4 |
| `destroy`, 18 | 93.7, 93.8, 94.0 |
| `destroy`, 30 | 99.5, 99.8, 99.9 |
| `destroy`, 42 | 98.4, 98.7, 98.8 |
| `destroy`, 57 | 92.0, 92.0, 92.8 |
| `slow-disk`, 0, 10, 22 and 30, worst of three | 64.3, 64.5, 62.9, 63.1 |
| `failover`, 14 | 61.0 |
| Output with parity: `destroy`, 6, 44 and 62 | 86.8, 104.5, 102.2 |
| Input and output with parity: `destroy`, 6, 44 and 62, worst of three | 96.9, 141.4, 109.2 |
| The same with `restart`, 44 | 102.9 |
| One input replica: `restart`, 42 | 91.1, 91.2, 91.6 |
| One input replica: `slow-disk`, 0, 12 and 22 | 99.3, 87.3, 81.2 |

With one input replica, every second read of a slow disk delays all merges. `--exchange direct` avoids that. Input with
parity makes a loss more expensive than replicas do, because rebuilding a byte reads 14. After a loss at 44 or 62 s, the automatic repair
restores the output's second parity in 25 to 27 s.

`bench/forecast_benchmark.py --nodes 6` checks the predicted end, from a tenth of the job and 15 s after a fault. In all 31
emulated scenarios run it is within 7%, and on 16 nodes, in eight, within 5%. Limited by one core, it erred by up to 13%. It cannot foresee
a machine whose speed changes: an earlier build was 49% late in a worker's first sort, and 237% on a shared virtual disk.

## Repair

`bench/dataset_benchmark.py ratio --nodes N --parity-repair CASE` loses one worker. The bound uses all disks.

| Nodes | `removed`, s | x bound | `replaced`, s | x bound |
| --- | --- | --- | --- | --- |
| 5 | 86.1 | 1.17 | 40.6 | 1.16 |
| 8 | 61.4 | 1.13 | 31.3 | 1.12 |
| 16 | 53.8 | 1.15 | 27.2 | 1.14 |
| 17 | 14.9 | 1.16 | | |
| 24 | 14.7, 14.8, 16.3 | 1.22 to 1.35 | | |
| 40 | 10.0, 10.0, 10.0 | 1.28 | | |

By calculation, the busiest worker has 1.09 times the mean load on 100 nodes, and 2.3 times on 400.

## Peers

Spark 4.1.2 is tuned, and its sort is neither stable nor encrypted. All outputs were verified.

| Setup | pipesort, s | Spark, s | Speed-up |
| --- | --- | --- | --- |
| ext4 on modelled hard disks, data 1.6 x memory | 83.2 in four runs | 154.2, 155.8, 156.0 | 1.85 to 1.87 |
| Eight one-core machines, 6 GB of data and 2.8 GiB of memory each, disks capped at 100 MiB/s | 143.2, 175.5, 175.9 | 234.3 | 1.33 to 1.64 |

In the second setup the one core is the limit, because it also tunnels the machine's network. Each run had other machines.
Release 0.2.0 took 141.7, 153.2 and 151.0 s on the same ones.

## Hard disks

`bench/disk_rig_benchmark.py PROFILE --nodes 1 --file-system FS` sorts on modelled hard disks.
Seconds, over two or three runs:

| Profile and options | ext4 | XFS |
| --- | --- | --- |
| `ratio` | 61.0 to 62.1 | 60.9 to 61.0 |
| `ratio --seek-seconds 0.016` | 62.1 to 62.4 | 61.6 |
| `ratio --seek-seconds 0.016 --hole-mib 1` | 64.7 to 64.8 | 63.4 to 63.7 |
| `fullspeed --disks 1 --seek-seconds 0.016 --cache-bytes 512e6`, spilling | 27.2 to 27.4 | 27.2 to 27.5 |

Behind that cache, calibration finds 179 to 200 of 200 MB/s, and a worker starts in 0.6 to 0.8 s.

## Full rates

Without AVX-512, `build/exchange_benchmark --members 5 --tls --cpus 4` moves 1,257 to 1,364 MB/s each way.
`fullspeed --nodes 5 --tls --parity --cores 4` on tmpfs takes 0.89 to 0.93 x T2, against 0.83 at a tenth of the rates.
With one copy and `--warm`, 4 nodes of 2 GB take 0.79 to 0.80 x T2 (0.2.0: 0.93). With 1.5 GB and AVX-512 they take 2.5 to 3.4
core-seconds per GB: 0.9 x 0.2.0, but 1.1 to 1.7 x on `ratio`. One node of 32 GB sorts 50 GB in 179.5 s (0.72 x T2).

Through an emulated switch (`bench/net/incast.py`), goodput is 88% to 95% with 400 senders, and 94% at the bandwidth-delay
product of 10 Gb/s and 1 ms (86% to 92% with a 128 KiB buffer).

## Mount

With `bench/handover_benchmark.py ratio --nodes 32 --tls`, all nodes read at once at 95% of the disks' rate.
`fullspeed` reaches 96% on one node. With parity on five machines, four read at 93% to 94%, and one at 86%, because its fullest disk
had 13% more than the mean. A consumer also needs the page cache to accept that rate.

## Projections

These come from the model, not from runs: `pipesort plan --profile ledger --nodes 400 --tls OPTIONS`.

| Options | Time |
| --- | --- |
| `--parity` | 5m 45s |
| `--replicas 1` | 5m 25s |
| `--replicas 2` | 7m 38s |
| `--parity --compression-ratio 2` | 4m 38s |
| `--parity --input-replicas 2 --lose-node-at 0.6` | 8m 19s |
| `--parity --input-parity --lose-node-at 0.6` | 8m 30s |
| `--parity --slow-disk 3`, with one and two input replicas | 10m 18s, 5m 55s |
| `--oversubscription 4`, with `--parity` and `--replicas 1` | 11m 29s, 6m 35s |

Parity sends each output byte to two other nodes, so it needs a network that is not oversubscribed.
