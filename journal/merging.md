# Merging into a sorted history

## Problem

Adding one night to a sorted history cost a whole sort, 1.03 x T2 on `standin`. The history needs only one read and one write.
With nine parts of history and one new part, and the new part mostly spilled, that is about 2.13 disk bytes per byte, or
0.55 x T2 with seeks. The target was 0.60.

Rereading already had what this needs: steps, cuts, markers, and a merge that runs beside the exchange. A chunk of a sorted
input is a read that belongs to a late step and has no first read. It is tallied there, and can be stolen like any other.

## How a sender learns the step of a chunk

| Option | Why not, or why |
| --- | --- |
| The first key of each stripe in the manifest | Millions of keys for 40 TB, in the catalog, and datasets of 0.2.0 have none |
| Read ahead, and learn the step from the chunk | A partition of the history spans two new ranges, so each file needs a binary search for that bound, and the markers would depend on the reads |
| The 64 jittered blocks of the usual sample | Up to two steps of slack, which on `standin` is 60 MB of a receiver's 150 |
| 256 evenly spaced single records | Built. They are also an exact sample, so ranges differ by 0.3%. The sample phase takes 1.5 s |

A wrong probe would make a receiver drop records below its merge limit. The proof would fail the job, but another replica
could have saved it, so probes are read with their checksums, which sample blocks are not.

## Keeping the disks busy

`standin --nodes 2 --history 0.9`, emulated, on a machine with other load. One run each, except the last.

| Version | Seconds | Disks busy | Disk bytes per byte |
| --- | --- | --- | --- |
| Steps of a sixth of memory, gated as for rereading | 73.6 | 73% | 2.08 |
| Steps of a tenth, and a disk may run five steps ahead | 70.4 | 79% | 2.14 |
| Output placed by the reads of those steps only | 56.9, 56.8, 56.9 | 98% | 2.12 to 2.14 |
| The same, but by three further steps | 57.4 | 97.5% | 2.14 |

The last two rows also have the smaller chunks that came with extents, whose own effect here was not measured.

The first guess was the barrier: a step has fewer than six stripes, so some disk has none. Lead steps alone gained little. The
manifest showed the cause: 40 consecutive stripes of the history can avoid one disk entirely, and the new output still went to
all four in turn, because placement balanced the disks over the whole job. Reads are half of the work, and writes can go
anywhere, so any two disks can supply the history if the other two take the writes. A round with lead steps therefore declares
only its near reads and no future writes, and the existing placement does the rest.

A run with smaller steps found a defect before it was merged: 254 steps do not fit a marker. Data above 25 times the memory would
have failed every round. Steps are now at least 1/250 of a range, and lead steps are dropped when they do not fit.

## New keys above the history

With timestamps as keys, all new records go to the last tenth of the workers. These spill a whole range while the others
wait, and later also have to supply their own history. Counting unsorted records twice halves those ranges, and changes nothing
if the new keys are spread like the old. The weight is lowered where the larger ranges would not fit the disks.

`standin --nodes 10 --input-mb 400 --memory-mb 90 --disk-mb 8 --link-mb 50 --history 0.9`, T2 = 50 s, one run each:

| New keys | Seconds | x T2 |
| --- | --- | --- |
| Uniform | 29.7 | 0.59 |
| Above (`--distribution all-ones --key 0:16`), equal ranges | 52.3 | 1.05 |
| Above, weighted | 37.7 | 0.75 |

The model cannot know the keys before the sample, and predicts 29 s for all three.

On `standin --nodes 8 --tls`, a weight of 2 took 77.9 s (0.78 x T2): 16.2 s for the first pass and 59.6 s for the merge. With a weight w, a
range of history has r = 0.9 + 0.1 w times the mean size, and one of new records r / w. The weight is now the square root of history over
new records, and at least 2, which minimizes the sum of both sizes. That is 3 here, and took 74.3 s (11.9 and 60.5) and 73.1 s. Uniform keys still take 57.3 s.

We had predicted 54 s for that merge, since each node reads 0.9 and writes r. But all merges advance in the same steps, and a range of history
comes from one sender at a time. So six of the eight nodes read at the rate of r while they write r, which takes 2 r, or 60 s. Two things
thus separate this case from the uniform one: no merge starts until the new records are spilled (9 s), and the larger ranges (6 s). No weight
changes their sum by much. The remedy is two ranges for each worker, one of history and one of new records, which would need no spill.
A member merges one range in a round, and a second round reads the whole history for its tally, so that has not been built.

## Parity

`ratio --nodes 8 --history 0.9 --parity --input-parity` took 63.2 s (0.75 x T2), with disks 83% busy. The benchmark writes the
history without a throttle, and one disk had over 1.5 times its share. With a history written at three times the profile's rate
it took 53.7 s (0.64), against a predicted 53.4. One run each.

## Not done

- Adopted and rebuilt files are read in step 0, so a lost worker's history is spilled by its receiver.
- A recovery round reads the whole history for its tally, although the probes show which chunks it needs.
- Two-hop rounds have no steps, and the choice of two hops does not consider merging. Nothing ran on more than 10 nodes.
