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
