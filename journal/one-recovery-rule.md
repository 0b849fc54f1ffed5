# One recovery rule

## The problem

Release 0.3.0 had eight outcomes for a lost member: restart before the ranges, finish when sealed, abandon, adopt files, skip the
adoption, adopt shares, truncate, and remove the unsealed members. The choice among them depended on the forecast. The root was that a
member could merge only one contiguous range. After a truncation on N members there are N rests and only N - 1 members, so the truncated
output was discarded. Two losses during the merges discarded all output twice: 152 s against 35 s on six workers.

## The design

A member merges a list of ranges. Then truncation alone covers every loss.

- **The exchange does not know about losses.** It has no epochs and no removal of members. A missing member simply keeps the next step
  from completing, and `close()` drops the queued pages when the round is truncated. A relay now seals like any receiver.
- **Every loss truncates, also that of a member that has its result.** The first sketch made an exception for that case. It is not
  needed: a member has its result only after every sender's last marker, so the others are sealed or about to be. The exception
  would also have needed a way to stop waiting for the lost member's acknowledgements.
- **Steps that have arrived but are not sorted yet still count** at a truncation. The machine freezes the exchange's status, not the
  merge limit.
- **Cuts run over the concatenation of a member's ranges**, so rereading needed no change in the sender.
- **One writer serves all ranges of a member.** It starts new files at each range, and everything is synced once.
- **A continued partition keeps its stripe size.** The first plan stored a stripe size for each file. A program that reads the documented
  layout with one size would then have been silently wrong. Joining by the greatest common divisor was rejected too, because that is one
  record for some record sizes. The round's specification now prescribes the size, and only "the last extent of a file may be
  short" is new. A reader that takes up to one stripe from a file, as the test of the documented layout does, works unchanged.
- **Range selection is one pass.** A survivor keeps its rest unless that exceeds 1.1 x its share. The other records go to the members
  that keep the smallest part of their share, levelled, in pieces of about 1/33 of a range. The same code divides the first round, and
  groups, where there were two functions before. It also handles the moment at which some members are sealed and others are not: the
  idle ones take the ends of the others' rests.
- **Prescribed partitions need one round**, however many fall to one worker. Partial rounds are gone.
- **A round may have no range.** If the output is complete but no round has scanned everything, the next one only tallies.
- **A repeated or late record fails the proof**, since nothing is sent twice.

## Faults found on the way

- A cut was shortened to the common prefix plus three bytes, also into the ordinal. Under `--unique first` a truncation makes a cut a bound,
  and a bound inside a key promises a record of that key below it. A shortened cut broke that promise, which cost a further round. Cuts that
  reach the ordinal now keep the whole quantile.
- A worker that restarted kept the finished segments of its lost range until the job ended. Together with the discarded truncated ranges,
  that filled nearly full disks. A round now starts by deleting the output files that no finished range or parity group lists.
- With a worker down, its part of a sorted history is rebuilt and counts as unsorted. The weight of unsorted records came from the
  manifest's sorted fraction, sqrt(0.99 / 0.01) = 10, and gave partitions of 10:1. It now comes from the sample.

## Measurements

All runs: `bench/sort_benchmark.py ratio --nodes 32 --parity --input-parity --fault destroy@SECONDS` on one machine with 8 cores,
emulated disks and links, verified, one run each. The healthy time is 66.9 s (0.3.0: 67.4 s), and the target after one loss is about 112 s.

| Loss at | 0.3.0 | The rule alone | Shares beside reads | Disks wait for shares |
| --- | --- | --- | --- | --- |
| 20 s | 112.6 | 113.7 | deadlock | 104.9 |
| 33 s | 128.4 | 110.5 | deadlock | 106.4 |
| 46 s | 129.8 | 112.8 | 106.7 | |
| 62 s | 108.5 | 109.3 | 100.9 | 101.5 |
| 33 s and 80 s (target 166.7) | | 167.3 | | 164.2 |
| 20 s and 54 s | | 159.6 | | |

With replicated input (target 103.8 s) the rule alone took 100.8 s at 20 s and 103.8 s at 46 s. On `standin` with 6 workers and a loss at
45 s, 0.3.0 took 242.4 s, the third variant 233.3 s and the fourth 236.8 s.

**The rule alone** left a recovery scan of 30 to 32 s where the disks allow 24 s. A scanner thread rebuilt its shares of the missing
worker's input between its own reads, so its disk was idle while it waited for ten peers.

**Shares beside reads** moved that work to the threads that fetch around slow disks, and scanned the files that are sources of a rebuild
last, because a peer's read of such a file also scans it. The scan took 23.8 to 27.5 s. Two of four runs deadlocked: a fetch thread
borrowed buffer memory before the run store existed, and the run store then waited for that memory. The thread now waits for the run store.

**Disks wait for shares.** In a small ring every file is a source, so "last" meant nothing: the disks read their files before the peers
asked for them, and the shared part fell to 7% (6 workers, 105 MB each: recovery exchange 50 s against a model of 30 s). A disk now leaves
a source file alone while its member has shares left. On `standin` the shared bytes rose from 744 MB to 5,758 MB; its time did not
improve, because its links limit it.

Seen and left: the last parity groups of a recovery round are encoded for 0.9 to 1.9 s before the commit, and once for 7.2 s after two losses.

## Comparison with 0.3.0 on `standin`

The old mechanisms could go only if the rule is at most 20% slower on `standin`, where the runs are spilled and a truncation discards them.
Commits de27841 (0.3.0) and a97bc55 (0.4.0 and three small commits) ran alternately, three times each, on a virtual machine with 32 AMD EPYC
cores that ran nothing else. Disks and links were emulated. Each version used its own script:

```sh
bench/sort_benchmark.py standin --nodes 6 --distribution heavy-keys --parity --input-parity \
  --fault destroy --fault-seconds SECONDS --directory /dev/shm
```

The two moments ran at the same time, as two clusters. Every sort had a new seed, and every output was verified.

| Loss at | 0.3.0, s | The rule, s | Ratio of the medians |
| --- | --- | --- | --- |
| 45 s, late in the first pass | 234.5, 234.9, 238.0 | 236.0, 238.0, 239.7 | 1.013 |
| 80 s, in the middle of the merge | 218.9, 217.0, 218.9 | 229.4, 229.6, 230.3 | 1.049 |

The limit holds at both moments. The single earlier comparison at 45 s had the rule 2% faster, which these runs do not confirm.

- **At 45 s** both versions repeat the whole sort on five workers, and their phases agree within 3 s.
- **At 80 s** the survivors of 0.3.0 merged to the end, and its second round sorted one range. The rule truncates, so its second round also sorts
  the survivors' rests. It saved 38 s in the first round and spent 50 s more in the second.
- Both published with reduced parity after a loss at 80 s. The repair took 47.3 to 47.5 s on 0.3.0 and 20.6 to 21.7 s with the rule,
  so the rule reaches full protection about 15 s sooner.

A loss at the very start of the merge discards the most runs, and was not measured.
