# The night on 400 machines

`fortieth` on one-core virtual machines with TLS, `heavy-keys`, `import --parity`, and emulated disks and links. The network, whose MTU is
60,000, capped each pair of racks. Loading, repair and `verify` ran with unthrottled disks, and workers were restarted before each sort.
An ordinary night has disks spread over 15%, one disk 3 times slower, one that turns 10 times slower after about 250 s, one link at a tenth, and
one machine down and repaired.

## Pilot: 64 machines in 4 racks, 381 Mb/s for each pair

**The first run hung** with 24,576 records unscanned, and was cancelled after 561 s. It showed four faults.

1. A server closed a stalled connection, and its kernel gave up before a FIN arrived. The client only waited for a reply, and its probes used
   another connection. Comparing `/proc/net/tcp` of all machines found three half-open connections; the two workers known to be stuck had one each.
   RPC clients now send keepalives after 5 s.
2. Healthy columns timed out, became suspect, and then ranked below the slow disk, which probably caused a stall of 60 s. See [slow-links](slow-links.md).
3. Disks waited for a member's own late shares after everyone else had finished. They now stop waiting once most disks are idle.
4. Repair gave one worker a third of the dead worker's data, because it balanced its own reads. It now spreads the data first.

With the first three fixed, the second run took about 524 s (472 s predicted), and was verified. Rebuilding the input of the slow link adds 22% to the
traffic of 64 machines. We expected that to vanish on 400, and dismissed the first run's 115 stalled connections with it. That was the wrong guess.

## Healthy: 365.7 s (target 372 s, predicted 358.7 s, 0.3.0 388.9 s)

Commit 383ef47. Queue 1.3 s, sample 2.2, first pass 128.0, merge 230.4, sync 3.2, commit 0.6. It reread 0.653 of the input and wrote 0.149 of parity.
The median disk was busy for 355.5 s, the largest RSS was 1.568 GB, and the largest partition 1.009 x the mean. `verify` read the whole output.

## Ordinary, 595 Mb/s for each pair (target 435 s): no result

**First run: failed after 602 s** (404.6 s predicted). The slow link was removed at 13 s. At 30 s, 15 healthy members were evicted for silent links. The next round
rebuilt their input, which loaded the uplinks more. By 570 s there were 60 evictions and 17 recovery rounds. The test bed lost two machines late in the run.

By reading, a receiver earns credit while its link is idle, and credit raises its grant window up to eightfold. Behind a thin uplink the link is always idle.
Commit 44c013f limits the credit to the uplink share, and extends the timeout for evictions while the uplinks are busy. The two were not measured separately.

**Second run, on 396 machines: abandoned after 741 s.** Nobody was evicted, but there were 14 recovery rounds, with 11 failed tasks and 5 lost members. The first seven were these.

| Seconds | Cause |
| --- | --- |
| 22, 73 | A healthy worker was declared down, presumably because its connection to the coordinator stalled |
| 93, 403, 439, 480 | A rebuild had no spare column, and one connection was reset or timed out in its handshake |
| 363 | The test bed lost two more machines. The 17% of output that was finished was kept |

The one complete first pass took about 215 s: 90% after 140 s, and then a tail whose cause was not examined.

Untried cures, most promising first:

1. Rebuild reads bypass the grants. Limit their bytes in flight, so that the queues do not overflow at all.
2. Retry a column after a failed connection, instead of failing the task.
3. Extend a worker's timeout while the uplinks are busy, as for evictions.
4. Do not rebuild the input of a member that was evicted only for one silent link.

## The fault table of `ratio`, three runs each

Commit 383ef47, 32 workers on one 8-core machine, 114 verified runs; docs/performance.md has the table. In the one run of 124.0 s, exactly the 16 workers on the
machine's real disk, and none on its tmpfs, were told to offload at 56 s, so that disk probably stalled too.
