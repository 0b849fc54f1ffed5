# Rebuilding a lost member's input within the round

## The problem

With parity input nobody could adopt a lost member's files, so a loss before the seal discarded all work
([400 machines](night-on-400-machines.md)). The next round then paid twice: each peer of the lost node read its input once for its
own scan, and once more as a column of the rebuild. On `ratio` with 16 nodes, a loss at 6, 44 and 62 s gave 128, 168 and 144 s,
against 88, 109 and 102 s with replicas.

Below, S is the time to read the input once: 21 s on `ratio`, 126 s on `tenth`. Rebuilding one node costs each of 15 peers
0.93 S if there is one ring. With 400 nodes and 8 layouts it costs the busiest peer about 0.23 S, and most nodes nothing.

## Adoption

The earlier objection was that every member would need most of the manifest in advance. It does not: the update that announces
the loss carries the member's *shares*, and only the groups that have their rows. The member's list of input grows. From there
on a share is an adopted file: it withholds nothing, and receivers drop what they have.

- Shares are consecutive records, one for each disk of each member. Sixteen shares for each file had kept 64 of 400 members busy,
  each with all 8 rings of the file. Consecutive records need one ring.
- The plan lists shares explicitly. When a rebuilder is lost, its shares are divided again like files, so a second loss and a
  failover need nothing new.
- The cost model still chooses between adoption and a restart. With one ring a restart wins for longer than with replicas,
  because adoption adds 1.3 S instead of 0.2 S.

## Scanning what is served

| Option for the second read of the peers' input | Verdict |
| --- | --- |
| Write the rebuilt data to disk during the adoption | Helps only the recovery round after an adoption, not a restart or a late loss |
| The rebuilder scans whole rows, and the owners skip them | Ownership becomes a list of units. Rereading and a second loss would have to follow it |
| An owner scans the bytes that it has just read for a rebuilder | Kept |

The kept option is local, and may do nothing without harm: a served range is cut out of the queue of first reads, if it is still
there. Members rebuild first, so nearly every served byte is. On `ratio`, 5.27 of 5.46 GB of data columns were scanned this
way. The bytes wait in the memory that also receives peers' output, so only a member that has sent no marker takes them;
no merge can be running then.

## Memory

**A cause that the earlier measurements had missed.** A sort leaves the peer service only its reserve of 4 MiB, and that was
one buffer. During a sort a node therefore served one read at a time, with one of its four disks. This probably explains the
"disks 55% busy" of the pilot on 16 machines. Requests now share the reserve.

A rebuilder needs buffers at a moment when the run store has all memory.

| Option | Verdict |
| --- | --- |
| Take them from the chunk buffers | Free, but the scanner would have to drain and swap its pools twice, and both sides of a request would wait for the same pool |
| Reserve what a rebuilding round had, an eighth of the arena | About 2.5 s on every `ratio` sort, by calculation |
| Reserve at most 1/32, and borrow what is idle | Kept. 67.4 s against 66.5 s without input parity on `ratio`, one run each |

**A wrong guess.** The first version kept a tenth of the arena in rounds that start with shares, plus memory for serving. That
pushed a restarted round on `ratio` below the point where rereading avoids all spills: 82 MB per node were spilled, and the merge
took 58.6 s. The stripe buffers are idle until the merge, so rebuilders now borrow those: 25 MB, and 55 s. That change also gave the
shares the positions that withhold nothing, and sorted the second reads.

**Another one.** I expected 10 requests in flight per node to leave the disks 60% busy, and gave the model a factor of 1.2. An adoption
added 28.6 s, against 27.5 s for the model's scan with rebuilding, so the factor is gone.

## Measurements

`bench/sort_benchmark.py ratio --nodes 16 --cgroup --tls --parity --input-parity --fault destroy --fault-seconds T`, under emulation,
each run on a four-core machine of its own. All outputs were verified. The old figures are from an earlier day, not alternated. The
final build also has the [smaller read buffers](rereading.md), which gave a restarted merge 7 s.

| Loss at | Decision | Before | This change alone | Final build | Two input replicas | `plan` |
| --- | --- | --- | --- | --- | --- | --- |
| Never | | 66.8 | 67.4 | 66.0 | | 66 |
| 6 s | Restart | 128.1 | 103.0 | 96.0, 96.2, 96.8, 96.9 | 86.8 | 93 |
| 30 s | Restart | | | 121.7 | | |
| 44 s | Adoption | 167.5 | 142.8, by a restart | 140.6, 140.8, 141.4 | 104.5 | 131 |
| 62 s | All sealed | 143.9 | 107.0 | 107.4, 107.7, 109.2 | 102.2 | 100 |

A scan with rebuilding takes 29 to 32 s instead of 56 to 64 s, against 23 s with replicas. The model leaves out the encoding before the
commit, and is 3 to 9% too low.

`tenth` on 16 two-core machines, `heavy-keys`, one run each: 344.5 s without a fault, and **534.0 s** with a worker stopped at 325 s
(target 540 s; `plan` says 508 s). The recovery's scan took 156.6 s, its merge 9.3 s, and encoding the units of the lost holder's
groups 13.3 s. `status` was at most 28 s too low from the detection on.

With 64 `ratio` workers on eight two-core machines and a loss at 44 s, the old build took 182.8 s and the new one 167.5 s, both by a
restart. Those machines were far short of CPU, so this shows only that several rings work. The old build's output was not verified.

## Adoption on several rings

Clusters of a few dozen nodes hardly ever choose it: some node shares both of the lost one's two rings, so the busiest
source reads as much as on one ring. These runs therefore used a build with a huge `kMinRestartGainSeconds`. Both have
`ratio --parity --input-parity --fault destroy`, two layouts, and one run under emulation on a loaded 32-core machine, with tests beside it. Both
outputs were verified, and nothing had to be fixed.

| Further options | Rings | Detected at | Total | Model: adoption | Model: restart |
| --- | --- | --- | --- | --- | --- |
| `--nodes 36 --input-mb 175 --memory-mb 68 --threads 1 --exchange deferred --fault-seconds 22` | 3 | 32.1 s | 90.7 s | 91 s | 86 s |
| `--nodes 26 --input-mb 275 --memory-mb 200 --tls --distribution heavy-keys --fault-seconds 30` | 2 | 39.7 s | 105.2 s | 111 s | 102 s |

The simulation had at most six workers, so every rebuilder was in the lost member's ring. It now also runs 17 to 36 workers with three
layouts, and counts `share_adopted_outside_ring`. 1,000 seeds on each of the three routes found no violation.

**The model was too optimistic for 400 nodes.** It took the busiest source from a normal approximation, rounded: 2 of 8 rings. With a
mean of 0.3 that approximation fails, and the real topology gives 2.7 on average, so the 0.23 S above is 0.31 S. The model now has the
expected maximum of binomial variables, and a test compares it with the topology for 16 to 992 nodes. The projections for `ledger`
rose from 569 to 603 s for a loss at 60%, and from 518 to 534 s at 93%.

## A worker that restarts

Adoption made one case slower. The decision ignored a worker that was back, and under systemd it comes before the restart.
So intact files were rebuilt: 125.6 s for `--fault restart` at 44 s on 16 nodes, and 123.9 s on the loaded machine. The round used to be truncated.

| Option | Verdict |
| --- | --- |
| Adopt at once, and decide again when the worker is back | No wait, but a round that was abandoned meanwhile has lost its output, and its successor would need a second kind of restart |
| Truncate whenever a restart wins | The next round starts 2 s later, which races with the `RestartSec=2` of the service |
| Wait for the worker, and decide once | Kept |

Closed connections mean that the host is up, so a restart is likely. The wait lasts at most the failure timeout, which a destroyed machine costs
anyway, and at most one predicted scan, about the most that it can gain. The choice then counts the restarted worker and its files in the next round,
and the output that a truncation keeps. The same case takes **102.9 s** (one run, on the loaded machine, without cgroups); the model
said 101 s. Its 111 s for going on are too low, because it prices the adoption with the next round's scan, which no longer rebuilds.
The price is up to 10 s if a crashed worker does not come back. A worker that returns with empty
disks is rebuilt by the next round.

## What is left

- **One ring pays the whole rebuild.** An adoption on 16 nodes has to read 0.93 S, and gains only 2 s over a restart at 44 s. Keeping the
  truncated output and letting a member's range [span finished ranges](recovery-with-rereading.md) would need about 110 s by calculation.
- **Rings repeat pairs.** The layouts are random, so on 400 nodes some node shares 2 or 3 of the lost one's 8 rings, and on 64 nodes all 3.
  Layouts in which no pair meets twice would cut the rebuild on 400 nodes from 0.31 S to 0.12 S. Not tried. Giving node (a, b) ring
  b + layout * a achieves that over a finite field, such as for 25 rings, but modulo 16 some pairs meet four times. It also has to keep
  the members of a rack in different rings. Since built in another way: see [the design of the rings](parity-ring-design.md).
- **Narrow groups.** On 6 nodes a scan with rebuilding takes 40.1 s, where the model says about 32 s. Twice the output buffers gave 39.4 s, and
  borrowed ones 38.9 s (16 nodes: 29.5, 29.6 and 28.5 s). So the number of pieces in flight is not the cause, and neither was kept.
  [forecast-pace.md](forecast-pace.md) has the cause, which the model now prices.
