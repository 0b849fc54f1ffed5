# Filters and totals in the cluster's sort

## Problem

Erasing one customer from a history, or adding up a night by merchant, needed a program of one's own on every host, and
left no proof. [The filter](filters.md) existed for one machine. In a cluster it meets a sample, second reads, merge groups,
lost workers and a planner that takes the input's size for the output's.

## Filters

| Question | Options | Choice |
| --- | --- | --- |
| What the planner's shape describes | The input, with the kept part as `sorted_fraction`, or the sorted records, with the input beside them | The second. Space, parity, buckets and progress all mean the sorted records, and only about 25 uses mean the input |
| When the kept part is known | A job that samples before the sort, always a second round, or the first round's own sample | The last, which has all of a round's fault handling. The round is planned again only if it has merge groups or a scan of 30 s and less than three quarters is kept, or if all records would not have fitted on the disks. So a filter that keeps all costs nothing |
| How far to trust the sample | Its mean, or a bound | Two standard deviations above it, counting blocks as the trials, since a condition on the date keeps whole blocks. A range that overflows all the same makes the next round assume that all is kept |
| What travels for the proof | All four tallies, or two | The sender proves input = kept + dropped for each chunk. The input's tally and the projected one travel in results and in the trailers of pieces, which grow from 52 to 92 bytes |
| Matches of omitted keys after a loss in merge groups | Scan again, trust the survivors, or put them into the pieces | A lost sender's pieces count, but its match flags are gone. The pieces carry only the number of records that had another spelling of a key. If that is zero and the survivors' flags pass the checks, the missing flags cannot change the outcome. Only otherwise is the input scanned again |
| Literals | A digest in place of them, or hiding them on the way out | Hiding, since a card number has too few digits for a digest. For the same reason a served manifest lacks the command's fingerprint |

`--unique` divides a key only next to a sampled record that is known to exist. The probes of a sorted input are not filtered,
so with a filter they lose their ordinals, and divide no key.

## Totals

A kept record becomes a *partial total* in the output's layout, with the least ordinal of its records. From there on the sort
is that of `--unique first`, except that the merge adds where it would drop. Quantiles have no ordinals, so no bound divides a key.

| Question | Options | Choice |
| --- | --- | --- |
| Where the sender combines | Within a chunk, or across chunks | A chunk of 1 MB has 10,000 records, which 100,000 merchants shrink only by the frequent one's 30%. So a thread's table lasts until it is full, its ranges change, or a marker is due. Only a distribution round empties it after each chunk, because a piece must be whole |
| The proof | A tally of the partial totals, or hash(key) x value | Partial totals depend on timing, so no two rounds would agree on their tally. The weight is linear, and the same for any grouping |
| Arithmetic | A library's 256 bits, or limbs of 128 | One limb holds 23 digits times 2^48 records. Longer fields get a second, which needs no carry until the sum is written |
| The number of totals | Assume one for each record, or estimate | Chao's estimator, from the keys that lie in one or two blocks. Counting blocks and not records keeps sorted input from looking like few keys |

Without `--count`, a key whose sums are all zero has no weight, so the proof would not notice its absence. Only the exchange's
own counts guard it.

## Mistakes

- All tests passed with small files of keys, while the API refused any value above 64 KiB, which is 1,900 cards. A test now
  sends the largest file.
- The first version copied the dropped records to tally them, and copied a batch from which nothing was dropped. Now one pass
  of CRCs serves the input's tally and the dropped records', and an unchanged batch is passed on where it lies.

## Measured

[The manual](../docs/performance.md#filters-and-totals) has the current figures. Under emulated disks, on a machine with a load of
90 to 130, a tenth took 1.14 reads and totals 1.09. Further runs, two each:

| `query_benchmark.py` | One read, s | A tenth | Totals |
| --- | --- | --- | --- |
| `thousand --nodes 3 --input-mb 800`, which is long enough to be planned again | 40 | 1.18, 1.18 | 1.09, 1.09 |
| `ratio --nodes 8 --input-mb 210 --parity` | 10.5 | 1.36, 1.35 | 1.24, 1.26 |

The second row misses the aim of 1.3 for a tenth. Beyond the read and the output, a sort has about 2 s that do not shrink with its
input. In the same runs, an erasure from a sorted input took 2.54 reads, where one read and one write with parity are 2.33.

A new plan samples again. It could reuse the first sample, as recovery rounds do. That was not tried.

`sort-file` on tmpfs stays far from 1.3 reads: a tenth takes at least twice what `dd` does, and totals five times. A third to a half
of that CPU time went to the first touch of memory on this virtual machine, so the chunks of a filter now have at most 2 MiB. With 8
threads, each has its own table of all 100,000 merchants, and 800,000 partial totals are sorted. DuckDB reads only two columns for
the totals, and is as fast. Under this load, neither the gain of the smaller chunks nor that of the single pass of CRCs could be
told from the noise, and nor could a filter that keeps all from none. Omitting keys costs a fifth where two threads are the limit.

The workers parse the omitted keys when a round starts, and the coordinator once at the end, on its event loop. That takes 2 to 3 µs
for each key, which with the copy for every worker is the reason for the limit of 4 MiB.
