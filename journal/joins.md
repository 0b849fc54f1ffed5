# Joins

**Problem.** Two sorted datasets could only be joined by one's own program on every node. The join should cost no more than
1.3 times the reading of its inputs and the writing of its output, whatever their partitions, also if one key has 30% of the
records. The size of its output is unknown, and may be anything from nothing to the product of the inputs.

## Where it runs

| Option | Why not |
| --- | --- |
| A round of the sort, with the join in the merge | It exchanges records that are already in order, and its proof assumes that the output is the input |
| One task for each left partition | A frequent right key, or a small left side, puts all work on one worker |
| Count first, then write exactly | It reads the inputs twice |

The join instead uses the batches of the [converted import](converted-imports.md), whose segments, reservation, retries
and commit moved into `BatchOutput` and `BatchWriter`. The search of lookups moved into `storage`. So the join has no state
of its own in the catalog, and starts over after a failover.

## Batches

The workers read keys at even positions of both inputs, and then find the first and the last record of each such key in
both. So the coordinator knows both counts of any key that fills a sample interval.

Every batch is the plain merge join of two ranges, also within a frequent key. That key's pairs form a rectangle, which is
cut into left records x all right ones, or if one left record is already too much, into one left record x some right
ones. Both keep the order of the output. Without pairs in the output, one record of the other side suffices. The worker
therefore knows nothing about skew.

Between the sampled keys, the estimate is the larger side times the median of the smaller count of the sampled keys. With
twice that reserved, no join of many to one can overflow. A sampled match rate would reserve less for selective joins,
but any range with more matches than the average would then be read twice. If the bound does not fit, the job tries a half
and a tenth of it before it only counts.

## The missing side

Blanks are no value for a binary number, and zero is a wrong one. A null bit for each field would change the layout of the
sides. So a field of the schema names the byte `matched`, which already says it. That also works when an output is joined
again, because the blanks of a missing side are neither `B` nor its letter.

A condition needs no fourth truth value for that. A predicate on such a field becomes `present AND p` under an even number of
negations, and `NOT present OR p` under an odd one, which keeps exactly the rows that SQL keeps.

## What each change gained

Emulated, as multiples of the time that the disks need; the docs have the method. Each figure is one run.

| Case | Files take stripes in turn | The disk that is least behind gets the stripe | Reads are declared too |
| --- | --- | --- | --- |
| 8 workers, parity, frequent right key | 1.44, 2.29 | 1.17 | 1.13 |
| 8 workers, parity, full join | 1.34, 1.39 | 1.12 | 1.09 |
| 4 workers, two replicas, frequent left key | 1.54 | 1.24 | 1.24 |
| 6 workers, parity, compressed, frequent left key | 1.56 | 1.28 | 1.31 |
| 6 workers, parity, compressed, full join | 1.49 | 1.46 | 1.24 |

The first column had two causes, which the second removes together. Parity files lie on a few disks, which fixed turns
ignore. And the import's rule to leave out slow disks acted on rates from an earlier, busy moment: in the run of 2.29 it
left out 11 of 32 healthy disks. Each file now has room for twice its share, so the writer can avoid a disk when it
actually is behind. The second column also samples the smaller input a third as densely, which shortened the sample of the full join
from 1.7 s to 1.0 s.

With 34 workers, parity added 24% to the output instead of 14%. My guess was the changes between eight layouts, during
which rows are half full. With three layouts the bytes stayed the same, and the time went from 1.26 to 1.23, which one
run cannot tell from noise, so that was taken back. The cause is not known.

A self-join of a million Zipf keys was still running after five minutes, because batches that had outgrown their
segments were counted by producing their records. Without a condition, the merge now counts the rest of a batch by multiplying.

In a profile on a tmpfs, the merge itself takes about a seventh of the CPU time. Checksums and the kernel's copies take most of
the rest, so the merge was not tuned.

Not built: moving batches away from a worker that becomes slow, reading around a slow disk, and skipping ranges that
cannot match, which the proof by the inputs' checksums rules out.
