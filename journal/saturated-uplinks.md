# The ordinary night behind saturated uplinks

## The problem

The [ordinary night](night-on-400-machines.md) did not finish on 400 machines. Healthy workers were evicted or declared down, rebuilds failed,
and the one complete first pass had a tail of 75 s. The local night benchmark showed none of that, because the product's own link emulation
neither queues nor loses packets.

## A reproduction on one machine

`bench/night_benchmark.py --mtu` now gives each worker a network namespace, and lets the kernel limit links and uplinks.

```sh
sudo bench/night_benchmark.py --nodes 200 --mtu 9000 --seed 301 --memory-mb 140 --directory /dev/shm
```

That is 200 workers in 8 racks on 32 cores, with 105 MB each, queues of 20 ms and Linux 7.3. T2 is 84 s, and the plan without faults predicts 75 s.
Release 0.4.0 took 149.5 s. It removed two healthy members as slow, named 41 healthy links, marked 39 workers, and spent 30 s in the tail of a first pass.

The other runs restarted all processes on one stored input of that seed, and sampled `status` every 2 s. With only two segments for each worker, the repair
of the dead machine had put half of its data on each of two workers. That cost a tail of 15 s which 16 segments would not have, so from the third row on, the disks
that had received those files were faster in proportion. Each row is one run, and contains the changes of the rows above it unless it says otherwise. All finished runs were verified.
Builds and tests ran beside the first three.

| Build | Seconds | Healthy members removed | Remark |
| --- | --- | --- | --- |
| 0.4.0 | 149.5 | 2 | |
| Limited retransmission timeout on all connections, long timeouts while uplinks are busy, and a pacer | Cancelled after 231 | 5 | The pacer throttled idle workers |
| No pacer; timeouts follow the observed stalls; early spill for spread rates | 142.5 | 1 | Two more were avoided |
| Under 4 KiB in flight is no transfer, computed from `tcp_info` | 163.8 | 1 | Two missing columns made rebuilds need the slow disk for 30 s |
| The same with queues of 3 ms | 125.9 | 0 | |
| The bytes in flight come from `SIOCOUTQ` | 123.7 | 0 | Tails of 12 s in the first pass and 15 s in the merge |
| A late column is avoided only for one piece; no early spill | 109.9 | 0 | No healthy link was named |
| The same, with equal range sizes too | 110.9 | 0 | |
| The same, and another worker is destroyed at 70 s | 170.7 | 0 | Detected after 9.7 s. The third round took the two-hop route |
| The row of 109.9 s with an MTU of 60,000 and queues of 100 ms | 112.9 | 0 | |
| The same with queues of 2 ms | 120.1 | 0 | Up to 2.3% of an uplink's packets were dropped, and two peers were briefly reported as unreachable |

One night with `--nodes 400 --input-mb 52 --memory-mb 130 --seed 302` took 154.3 s, against 109.9 s predicted, and was verified. It removed only the slow link, named no healthy one, and
had no further round. Its input fits in memory and takes the two-hop route, and compilation ran beside it, so it shows robustness and not the time of the real night.

The run with a destroyed worker also showed two errors of the forecast. It counted another round for a finished range whose file parity would rebuild, which was 100 s too much until the
end. And it planned the next round with the avoided slow worker, which gave 572 s for one sample of the status. Both are fixed; only the first has a test.

## What was wrong

**Grants made a healthy link look slow.** At the end of a first pass, a worker that has sent everything still sends grants to all its peers. Behind
full queues their acknowledgements take over 50 ms, so the link counted as always busy, with a long queue and a rate of 0.0 to 0.1 MB/s. A connection now counts only with 4 KiB
in flight. My first version took that from `tcpi_bytes_sent - tcpi_bytes_retrans - tcpi_bytes_acked`, and still removed a member. That sum probably drifts, because the kernel also counts
segments that the local queue refuses. One run without a false removal does not separate the two versions, as the fifth row shows, but none of the runs with `SIOCOUTQ` had one.

**A column that had once been late ranked below a slow disk for the whole round.** The mark was removed by the next successful read, which never came. The log showed the cause: one healthy worker was in
both rings of the missing one, and its reads were late by just over 5 s, after which rebuilds turned to the slow disk. The mark now lasts for one piece. Fifteen pieces still used the slow disk, and a tail of about 5 s remains.
This is the likeliest cause of the 75 s tail on 400 machines, where each member rebuilds about fifteen times as much; that is not confirmed.

**The early spill for [spread rates](spread-disk-rates.md) put runs on the disk that slowed in the merge.** It is now limited to 200 disks.

The last two were measured together. By the phases, the first pass gained 13 s and the merge 7 s.

## Timeouts

| Option | Verdict |
| --- | --- |
| Extend only the eviction timeout while the uplinks are busy (0.4.0) | Heartbeats and handshakes stall too |
| Extend all timeouts tenfold while they are busy | Dropped by reasoning: a merge keeps links busy although a machine is dead, so its loss could take 100 s to detect |
| Timeouts last ten times the longest recent stall that ended | Kept. It uses the existing [delay](failure-detection-under-overload.md), needs no uplink rate, and a dead peer's stall never ends |

`TCP_RTO_MAX_MS` now applies to all connections, because a rebuild's requests stalled like the exchange's. A rebuild also reads a column once more after a failed connection, if parity
has no other. **These three changes have unit tests, but no measured gain of their own:** on one machine, release 0.4.0 had no stall of 10 s to begin with. They address the causes in the log of the 400 machines.

## A pacer for uplinks, which was removed

Commit 6bf7128 lowered a process's rate to other racks by 6% for each second in which over 5% of its bytes were retransmitted on six connections. Commit 152de68 removed it.

It was first tried on 32 one-core machines in 8 racks, with 48 Mb/s for each pair of racks and an MTU of 60,000. One sort of 20 GB ran through all three variants, with restarted workers, so the windows
of 170 s cover different phases, and there is no comparison of times. The figures are the range over four workers.

| Build | Retransmitted segments | TCP timeouts per 10 s |
| --- | --- | --- |
| 0.4.0 | 4,622 to 5,003 | 35 to 96 |
| Longer timeouts only | 4,801 to 4,950 | 19 to 41 |
| With the pacer | 1,461 to 1,708 | 2 to 27 |

On one machine the uplinks lost under 1% with an MTU of 9000, so it had nothing to do. Instead it harmed: it forgot its peak rate after 20 s, a few loss probes during a sample then
limited a worker to a fraction of almost nothing, and its heartbeats stopped. That explanation fits the logs, and the fault ended with the pacer. Keeping the peak would cure it, but no run showed a gain in time.

## What is left

- **The night has not been run on 400 machines again.** Their network lost far more packets than this rig does.
- Of the 110 s, 12 pass before the slow link is removed, 4 are the second sample, 38 the first pass, 46 the merge, and 3 to 7 the rebuilding of a file of the stalled disk. Rebuilding the input of the slow link adds 7% to the traffic
  of 200 workers, and the busiest source is in both of its rings. On 400 machines with 16 layouts, both are smaller.
- Not tried: keeping what the first round has read. A healthy disk with more input than the others is [now helped by parity](uneven-input.md).
