# Merge groups on 400 machines

## The first question

Merge groups have run only as processes of one machine: at most 64 workers with kernel TCP, in groups of 8, or 50 workers
in one group without uplinks. The firm has eight groups of 50 behind full uplinks. One machine cannot hold that with its
proportions, which need 640 GB of memory and 160,000 busy connections.

1. Do eight groups of 50 keep the uplinks 90% full in both passes, with machines whose processors differ?
2. What does a machine cost that is destroyed late in the merge? The model says 23 to 43 s at 40 TB.
3. Where do the sample's 10 to 17 s go?

The smallest test that answers them is one ordinary night of 40 TB on 400 machines, with a destroyed machine. Fewer
machines would change the size of the groups or the number of racks, and so the share of parity and of the uplinks.

## The first night: 40 TB in 907 s

Commit ab9eb25a, one run, with the test bed and the faults of [0.5.0](time-breakdown-0.5.0.md): 400 one-core machines at a
fortieth of the firm's sizes and rates, emulated disks and links, and a network that caps each pair of racks at 595 Mb/s.
One machine was destroyed at 770 s. `verify --input` passed. The planner had predicted 522 s. The limit is **464 s**, which
the uplinks need at their measured rate for 7/8 of the data and all of it again for parity, so the night took **1.95 times** that.

| Rounds | Seconds | Half, 90%, last | Uplinks, disks, CPU | What ended them |
| --- | --- | --- | --- | --- |
| Sample | 1 to 5 | 2.7, 2.8, 4.6 | | |
| Distribution 1 | to 14 | | 74%, 51%, 8% | The slow link |
| Distributions 2 to 4 | to 238 | | 83 to 91%, 65 to 70%, 11% | Three healthy workers were taken for slow links |
| Distribution 5 | to 440 | 376, 405, 439 | 69%, 72%, 9% | Complete |
| Merge 6, distribution 7 | to 458 | | | A disk that had been slow for 100 s was given up |
| Merges 8 and 9 | to 523 | | 69 to 80%, 74 to 81%, 11% | Two machines lost half of their CPU time to their hosts |
| Merge 10 | to 738 | 730, 732, 734 | 82%, 85%, 12% | A healthy worker was declared down |
| Distribution 11, merge 12 | to 797 | | 76%, 79%, 12% | The destroyed machine |
| Distribution 13, merge 14 | to 903 | 871, 896, 901 | 52%, 52%, 8% | Complete |

For each input byte, the disks moved 4.39 bytes and the uplinks 2.36, and 0.243 were stored as parity. The design held: nine
recoveries and two losses took less time than 0.5.0 needed without a loss. But seven of the nine had no good reason.

**The uplinks dropped a tenth of the bytes.** The sockets of all machines had retransmitted 111 of 1,047 GB by the end of the
distribution, after 5.5 million retransmission timeouts, and 1.35 million segments had arrived twice. Datagrams sent at twice
a machine's share showed why: each machine has its own queue to each rack, which holds about 140 ms, or 3 to 4 packets of
60 kB. A sender had 25 connections with unacknowledged data at a time, and TCP cannot keep less than one packet in flight on
each. The three false slow links and the false failure followed from that: the failed worker's control connection timed out,
and it then spent 6 s on a connection to the standby. The single queue of `bench/network_rig.py` had hidden this, so it now has
`--sender-queue-kb`.

The other causes, by their cost:

- **The distribution had a tail of 63 s.** Workers that rebuilt or read the input of others scanned 1.7 GB, and the median worker 1.17.
- **Rebuilt and shared input** added about 240 GB, mostly to the uplinks. The input of the workers that had been left out was rebuilt in every round.
- **A change of rounds costs 13 s** from the median member's last merge until the uplinks are full again. The planner assumed 2.5 s, so it ended rounds for episodes of slowness.
- **The last round was uneven.** The lost machine's group merged 550 MB for each member, and the median member 315.
- **The merge kept the uplinks 82% full.** Members waited for the parity's acknowledgements for 9% of the time.

The sample took 1.7 s for the median machine, so the 10 to 17 s of 0.5.0 did not return with one input dataset.

## The second question

The cures of the first night were tested on at most 96 workers, behind a model of the test bed's queues.

1. Does the [window for each rack](rack-windows.md) end the losses on the real network, and keep its uplinks full?
2. At 100 TB the disks limit as much as the uplinks. How far is that night from 1,500 s, with a machine destroyed late in the merge?

Only the night itself answers the second.

## The second night: 100 TB in 2,156 s

Commit a527f31e, one run, on the same test bed, with one input dataset. One machine was destroyed at about 1,775 s, when four fifths
of the output were written. `verify --input` passed. 0.5.0 took 2,677 s, the target is 1,500, and the planner predicted 1,346.
The limit is **1,153 s** for the uplinks (1,092 for the disks), so the night took **1.87 times** that.

| Rounds | Seconds | Half, 90%, last | Uplinks, disks, CPU | What ended them |
| --- | --- | --- | --- | --- |
| Link check and sample | to 7 | | | The slow link was found before the first round |
| Distribution 1 | to 172 | | 94%, 86%, 13% | A machine with a fifth of the needed CPU speed |
| Distribution 2 | to 731 | Half had ended at 701 | 84%, 87%, 12% | Another such machine |
| Distribution 3 | to 919 | 750, 831, 918 | 34%, 41%, 4% | The last sender was late, and two holders had slow disks |
| Distribution 4 | to 978 | 942, 969, 977 | 29%, 46%, 4% | Complete |
| Merges 5 to 9 | to 1,672 | | 70 to 78%, 90 to 95%, 11% | [The rule for saturated members](pacing-members.md), five times |
| Merge 10 | to 1,791 | | 70%, 90%, 11% | The destroyed machine |
| Distribution 11 | to 1,818 | 1,810, 1,812, 1,817 | 23%, 70%, 5% | Complete |
| Merge 12 | to 2,135 | 1,951, 2,108, 2,122 | 43%, 50%, 6% | Complete |
| Rebuilding, encoding and commit | to 2,156 | | 1%, 1% | |

For each input byte, the disks moved 4.75 bytes and the uplinks 2.20, and 0.263 were stored as parity.

**The first question has a good answer.** The sockets retransmitted 0.7% of their bytes in the first two minutes instead of 10.6%.
No healthy link was blamed, no worker was falsely declared down, and the first round kept the uplinks 94% full.

What stands between this night and the target, by its cost. Only the second item has been changed since.

1. **Some senders starved: about 280 s,** from the median sender's end at 701 s to the start of the merge. About 70 senders had much of
   their input left at 731 s, and three of them over half. They then sent it at the rate of their own disks, while all others waited. The worst had
   sent 7.6 MB/s in round 1 and 3.6 in round 2, where a sender needs 10. Its CPU was half idle and its disks a third idle, and it had the most left, so
   the [grants](fair-grants.md) should have favoured it. The breakdown says that the late senders waited for grants. **The cause is unknown.**
   The disks of the median holder were 97% busy, which they were not at 40 TB, so reproduce it with holders that their disks limit.
2. **The rule for saturated members fed on itself.** It took the ranges of 78 workers. The median member's disks were then saturated, with 17 to 25 seeks each
   second instead of 7, while a fifth of the workers wrote nothing. The racks wrote 3.3 GB/s at first and 2.9 at the end, where 3.8 are needed, and five changes of rounds
   cost about 15 s each. The rule now spares groups whose disks are busy, and has a bound.
3. **The groups drifted apart: 170 s** from the median member's end to the last. The slowest rack had 2 GB for each member in the last round, and the median
   member 0.8. No group can take over keys of another, whose buckets lie behind its uplink. Much of the drift came from item 2.
4. **Every loss or removal rebuilds input at 14 times its size.** Rounds 1 and 2 rebuilt up to 13 GB of input for three workers that were alive, which is about 180 GB of reads and 45 s of the uplinks.
   A further 184 GB were shared reads.
5. **Parity took 0.263 of the output instead of 0.143,** about 40 s of the disks. Each truncated round leaves incomplete rows, and members without a range leave empty columns.
6. **The destroyed machine** stopped the merge for about 40 s, including its detection. Seven finished ranges were merged again, and 77 GB encoded again.

The list of a job's events is limited, so `status` showed none of the later ones. The coordinator's log had them.

## Why the senders starved

The status files of that night had the answer. Every starved sender also served columns for the rebuilding of lost input, and the two flows added up:

| Worker, round 1 | Scan, MB/s | Pages for one rack | Columns | Sum |
| --- | --- | --- | --- | --- |
| 0 | 4.37 | 0.55 | 0.86 | 1.41 |
| 62 | 4.48 | 0.57 | 0.86 | 1.43 |
| 135 | 4.52 | 0.57 | 0.86 | 1.43 |
| 115 | 4.68 | 0.59 | 0.85 | 1.44 |

A machine's equal share of the path between two racks is 1.49 MB/s. Consecutive shares of lost input have the same sources, and went to consecutive members,
which are in one rack. So a source sent all its columns through one path. Its pages for that rack then filled its pool, and the other seven paths got an eighth
each of what that one let through. The grants could not help, and the holders' disks had nothing to do with it. The shared reads were those columns, not further reads.

The members that rebuild now alternate between the racks.

## The third question

Two nights that the targets name have never run, and one machine cannot hold their proportions.

1. Does a worker that restarts every minute still let 40 TB finish in 800 s? Each restart costs two changes of rounds among 400 members.
2. Does 100 TB of compressed transactions take 12 minutes, although a machine is destroyed?
3. Do senders still starve? Both nights rebuild the input behind the slow link.

They share one cluster, because its start costs as much as a night.

## The third night: a restart every minute

Commit 92284f1f, one run of 40 TB, on the same test bed. 24 workers were killed and started again, one each minute. The sort took **1,461 s**, and `verify --input` passed.
The target is 800 s and the limit 467, so the night took **3.1 times** the limit.

| Rounds | Seconds | Uplinks, disks, CPU while running | What happened |
| --- | --- | --- | --- |
| Distributions 1 to 10 | to 483 | 82 to 100%, 60 to 99%, 9 to 14% | Each minute completed only 11 to 14% of the input, although it scanned 21%. Two more rounds were ended for starved processors |
| Distributions 11 and 12 | to 555 | 7 to 27%, 3 to 36%, 1 to 5% | Two senders had completed almost no slice, and sent 1.2 GB each while all others waited |
| 15 merges, and the distributions between them | to 1,446 | 45 to 85%, 60 to 92%, 10% | Each minute had about 35 s of merging, and wrote 7% of the output |
| Encoding and commit | to 1,461 | | |

For each input byte, the disks moved 6.25 bytes and the uplinks 2.72, and 0.274 were stored as parity.

- **No sender starved,** and the uplinks were full while input was rebuilt.
- **A truncated round kept only 50 to 65% of its scan.** The holders also stored the rest, and read it in every merge: they had spilled 2.7 GB instead of 1.4, so the disks limited
  the merges. [Slices are now consecutive](merge-groups.md#slices-come-from-ordinals). The next night's first round kept 96% of its scan.
- **A restart in the merge stops the output for about 25 s:** 4 to 10 s to sync and finish the parity, 3 s of planning, 10 s of distribution, 2 s of planning, and 5 s until the first step is merged. The model
  allows 6 s for a change of rounds. Only a recovery that runs beside the merge would remove that.

## The fourth night: 100 TB of compressed transactions

Commit 6568a618, one run. The input was `generate --parity --compress --distribution transactions`, which stores 36% of its bytes. A machine was destroyed at about 555 s, when three quarters of the output
were written. The sort took **755 s**, and `verify --input` passed. The target is 720 s and the planner predicted 477. The uplinks' limit is 413 s, so the night took **1.83 times** that.

| Rounds | Seconds | Half, 90%, last | Uplinks, disks, CPU | What ended them |
| --- | --- | --- | --- | --- |
| Link check and sample | to 7 | | | The slow link was found before the first round |
| Distribution 1 | to 236 | | 95%, 91%, 21% | A machine with a starved processor was taken for a slow link |
| Distribution 2 | to 268 | 262, 263, 267 | 57%, 83%, 11% | Three late senders with starved processors |
| Distribution 3 | to 284 | 270, 279, 284 | 54%, 36%, 6% | Complete |
| Merge 4, distribution 5 | to 334 | | | The disk that turned 10 times slower |
| Merge 6 | to 571 | | 60%, 71%, 21% | The destroyed machine |
| Distribution 7 | to 584 | 582, 583, 584 | 19%, 52%, 7% | Complete |
| Merge 8 | to 751 | 648, 744, 748 | 31%, 34%, 10% | Complete |

For each input byte, the disks moved 1.47 bytes and the uplinks 0.72. At 229 s, 80% of the senders had scanned between 5.8 and 6.0 GB, so they did finish together.

1. **Three starved machines paced their groups: about 100 s.** Those racks wrote 12 to 19 MB/s of records for each member, and the others 22 to 26. The [rule for such members](pacing-members.md) never acted.
   It wanted twice the busy fraction of the median processor. That fraction is at most one, and compression had probably raised the median to a half; no figure of it was kept. The rule now compares run queues.
2. **The false slow link: about 45 s.** It is [cured](slow-senders.md) too.
3. **The slow disk: about 30 s,** and **the destroyed machine: about 35 s.**

## The fourth question

Do the cures bring the two plain nights to their targets: 40 TB in 560 s, and 100 TB with a destroyed machine in 1,500 s? Neither has run with any of them.
The same cluster is loaded again, with a new seed for the faults and the data.

## The fifth night: 40 TB in 750 s

Commit c0c879de, one run of the ordinary night, without a further loss. `verify --input` passed. 0.5.0 took 957 s, the target is 560, and the planner predicted 534.
The limit is 462 s, so the night took **1.62 times** that. The hosts starved far more machines than in any earlier night, and that fault is not part of the ordinary night.

| Rounds | Seconds | Half, 90%, last | Uplinks, disks, CPU | What ended them |
| --- | --- | --- | --- | --- |
| Link check and sample | to 7 | | | The slow link, and two workers that the preceding sort had marked, got no range |
| Distribution 1 | to 58 | | 93%, 64%, 12% | A connection of a starved machine stalled |
| Distribution 2 | to 238 | | 92%, 85%, 13% | Another one stalled, so that machine was evicted |
| Distribution 3 | to 331 | 270, 322, 331 | 37%, 41%, 5% | Two late senders, and the disk that turned 10 times slower |
| Distribution 4 | to 355 | 341, 346, 353 | 44%, 57%, 5% | Complete |
| Merges 5 to 7 | to 644 | | 83 to 87%, 79 to 83%, 13% | The rule for saturated members, which took 14 ranges |
| Merge 8 | to 748 | 669, 743, 746 | 32%, 30%, 5% | Complete |

For each input byte, the disks moved 3.69 bytes and the uplinks 2.04, and 0.244 were stored as parity.

1. **The distribution took 355 s instead of about 260.** The evicted machine's input was rebuilt in round 3, and another starved machine was 60 s late there. The stalls came with
   [overflowing socket buffers](rack-windows.md#a-starved-receiver-overflowed-its-sockets).
2. **One rack merged 75 s longer than the median.** It had three starved machines. Two had lost their ranges, but still paced it as holders.
3. **The rule for saturated members gained little, if anything.** The output grew by 0.32% each second before it first acted, and by 0.33 to 0.36% afterwards, and its three changes of rounds cost about 8 s each.

## The sixth night: 100 TB in 1,802 s

Commit 9ccee36e, one run, on the machines of the fifth night. All processes had been restarted and calibrated, and no small sort came first. A machine was destroyed at about 1,470 s, when four fifths of
the output were written. `verify --input` passed. 0.5.0 took 2,677 s, **the target of 1,500 s is missed,** and the planner predicted 1,319. The limit is 1,155 s, so the night took **1.56 times** that.

| Rounds | Seconds | Half, 90%, last | Uplinks, disks, CPU | What ended them |
| --- | --- | --- | --- | --- |
| Link check and sample | to 7 | | | The slow link was found before the first round |
| Distribution 1 | to 71 | | 90%, 69%, 13% | A connection of a starved machine stalled |
| Distribution 2 | to 554 | | 90%, 95%, 11% | So did one of another |
| Distribution 3 | to 578 | | 72%, 81%, 10% | That machine stalled again, and was evicted |
| Distribution 4 | to 751 | Half had ended at 719 | 55%, 68%, 7% | A third starved machine |
| Distribution 5 | to 807 | 762, 800, 806 | 14%, 26%, 3% | Two late senders with starved processors, and the disk that turned 10 times slower |
| Distribution 6 | to 854 | 827, 839, 853 | 38%, 50%, 4% | Complete |
| Merge 7 | to 1,487 | | 83%, 89%, 12% | The destroyed machine |
| Distribution 8 | to 1,511 | 1,502, 1,505, 1,511 | 13%, 51%, 3% | Complete |
| Merge 9 | to 1,800 | 1,641, 1,790, 1,795 | 52%, 54%, 7% | Complete |

For each input byte, the disks moved 4.32 bytes and the uplinks 2.06, and 0.216 were stored as parity. The commit followed the last round after 2.7 s.

What stands between this night and the target:

1. **The distribution took 854 s instead of about 630.** Round 2 completed 74% of the input in 482 s, with the disks 95% busy. Starved machines then ended three rounds, and the last 20% took 300 s. The slow disk
   has a part in the last 100 s, because it held input that had to be scanned again.
2. **Three racks merged at 6.6 MB/s for each member, and the other five at 8.6 to 9.1: about 150 s.** From 960 to 1,250 s, their median member's busiest disk was 75 to 78% busy, against 95 to 98% in the others, so some member paced them. Each of the three has machines that were
   starved at other times. **That cause is likely, and not shown:** no processor was named as slow then, the rule for saturated members did not act, and the hosts' counters were not kept.
3. **The destroyed machine cost about 55 s:** 45 s until the merge ran again, and a sixth of its rate while the input was repaired and 77 GB were encoded again.

The five other racks were limited by their disks, which would have needed about 690 s for the merge. With a distribution of 630 s and the loss, that adds up to about 1,380 s. So the design can meet the target on machines that
keep their processors, but no run has shown it. On this test bed, a group is as slow as its slowest holder, and no group can take over the keys of another.

The forecast was poor in the merge. It varied between 580 and 1,420 s while about 750 were left, and the progress stood at 69% for five minutes.
