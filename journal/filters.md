# Filters

## Problem

Dropping records or fields needed a program of one's own, and left no proof. The stage must be fast enough to run in every
scanner, and must later travel to the workers.

## Design

`RecordFilter` is compiled from `pb::RecordFilter`, which has the user's text. A batch of 32 KiB goes in, and the kept
records, projected and contiguous, come out with their ordinals. A sampler passes no tally.

| Question | Options | Choice |
| --- | --- | --- |
| Evaluation | A tree walk for each record, or a loop for each predicate | The loop, over the indexes that are still undecided, so a call is paid once for each batch |
| An invalid number | Fail at the first one that is evaluated, treat it as NULL and drop the record, or fail if the result is unknown | The last. The first makes the outcome depend on the order of operands, and the second loses records silently |
| Exact comparison | Digit strings for all, or binary for short fields | Both. Fields of up to 8 bytes are doubled, so that an odd number stands for a literal between two values. That takes 12 ns for `packed`, where digit strings take 51 ns for `zoned` |
| The spelling of omitted keys | Trust the file, or check it as a lookup does | Check it, since an erasure that misses a key looks like a success. A trial run of the lookup's checks lists the other spellings, the hash set watches them, and the checks run again at the end |
| The proof | Derive the dropped tally from the input's, or compute it | Compute it, from a copy of the dropped records. A difference would prove nothing |

## Speed

`filter_benchmark`, records of 100 bytes, one core of a shared machine with a load of 35 to 55 on 32 cores:

| Filter | ns for each record | With the proof |
| --- | --- | --- |
| An integer comparison that keeps a tenth | 5 | 19 |
| A packed comparison | 12 | 24 |
| A zoned comparison | 51 | 57 |
| A text comparison | 10 | 26 |
| `IN`, a comparison and `LIKE` | 27 | 40 |
| Three fields | 9 | 27 |
| 1,000 omitted keys | 41 | 50 |
| A million omitted keys | 62 | 57 |

The last row took 153 and 121 ns before the slots of a batch were prefetched.

`sort-file` of 1 GB on tmpfs, three alternating runs under the same load, in seconds:

| Memory | No filter | A condition that keeps all | One that keeps a tenth |
| --- | --- | --- | --- |
| 256 MiB | 1.40 to 2.35 | 1.38 to 1.99 | 0.36 to 0.52 |
| 2 GiB | 0.78 to 0.85 | 0.97 to 1.01 | 0.40 to 0.44 |

A condition that keeps nothing takes 0.07 to 0.12 s, and `dd` reads the file in 0.12 s. With a tenth, the rest is the sort
and the output of 100 MB, so on tmpfs the aim of 1.3 times one read is missed. So is that of never being slower, by a fifth
in memory.

The first version treated a filtered input as a stream, and keeping all took 1.65 to 1.97 s against 1.10 to 1.33 s:

| Change | Effect |
| --- | --- |
| The sorting threads allocate the output as they keep records | None that could be seen under a load of 110 |
| A thread of its own does that | With 256 MiB, 1.24 to 2.72 s against 1.16 to 1.46 s. With 2 GiB still 1.30 to 1.85 s against 0.83 to 1.02 s |
| The store is told when even the whole input fits, and so does not compress | With 2 GiB, the table above |

A filtered `sort-file` does not reread its input, because the cuts need the number of kept records in advance. That costs
time where the runs share a disk with the input, and was not measured.
