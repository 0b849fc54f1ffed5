# Keeping one record of each key

## Problem

Ranges are cut by (key, ordinal), so a frequent key lies on several members, of which exactly one may keep a record. The
members do not talk to each other, their output is striped, offloaded and under parity as it is written, and a range
may be redone in a later round with other bounds. The proof has to account for every record that is dropped.

## Options

| Option | Why not |
| --- | --- |
| Cut only between keys | 6% of the data on one key sends 24 shares to one of 400 nodes, which may also be refused for space although it writes one record |
| Each range keeps one, and the coordinator removes the surplus | The first record of a partition cannot be taken out of its stripes and parity |
| Senders drop duplicates within a chunk | Chunks differ between rounds and owners, so the dropped tally would not be exactly-once |
| Senders do not send records beyond a sampled one | Saves network, but needs a second tally with coverage, and new range weights |
| Markers say on which side of each bound its key occurs | Exact, but changes the exchange |
| Invert the ordinal for `first`, so that only `last` exists | Touches every hot path, and a sorted input would no longer be sorted by sort key |
| **A range drops all of a divided key, and the coordinator checks that another kept one** | Chosen. The others were rejected on paper |

## Why a range can decide alone

Every bound, and every cut that a truncated round turns into one, is a prefix of the sort key of a sampled record. That
record lies at or above the bound. So under `last`, a range whose upper bound lies inside a key knows that a later record
exists. For `first` the coordinator adds one to the ordinal of each quantile, which puts the sampled record below the
bound; a quantile that is cut off inside its ordinal becomes a whole key. Bounds of `--group-prefix` and `--partition-like` have
no ordinal, and divide nothing.

The argument can fail: sample reads are not verified, and shortening a cut can undo the added one. So it only decides the
speed. A range reports the raw key and the ordinal of the record that it would have kept. If the nearest range with output on
the other side does not end with that key and an earlier (or later) ordinal, both ranges at the bound are redone with a
new sample (`divided_key_lost`), and `prove_output` checks it once more. No real cluster has needed that; a simulation test injects it.

## The proof

- The sorter's encoding decides that two records are duplicates. The proof's comparator confirms it, and the order of their
  ordinals. Had one function done both, a defect in it would have dropped distinct keys silently.
- Keys in the output ascend strictly, also across partitions, so no duplicate is left.
- Dropped records are tallied with their ordinals, by range, so a range that is redone takes its tally with it. Kept plus
  dropped equals the input.
- The manifest stores the dropped count and checksum. `verify --input` adds them, and so still detects a change in any input
  record. It cannot tell by itself whether the first or the last was kept; that would take a sort.

## The filter

A sink that compacts finished stripes would have been the smallest change, but runs on one thread and needs more stripe buffers.
Instead each merge thread filters its own slice in place. Only the join with the previous slice, which holds one record
back, runs in order, in the section that already assigned output positions. Progress and offload count dropped records as
merged. `sort-file` used to recognize its last stripe by the record count; it now writes the unaligned tail at the commit.

## Measured

`ratio`, 5 nodes, as in [typed-keys.md](typed-keys.md), which also has the unthrottled times:

| Input and options | Seconds | Parity per output byte |
| --- | --- | --- |
| `uniform` | 61.7, 61.5, 61.3 | |
| `uniform`, `--unique first` | 61.7, 61.3, 61.4 | |
| `heavy-keys`, `--parity` | 81.4, 80.5, 79.0 | 0.71 to 0.76 |
| `heavy-keys`, `--parity --unique last` | 77.2, 78.1, 77.8 | 0.93 to 0.98 |

Dropping 30% gains little time: ranges are balanced by input, so the member with the fewest duplicates sets the pace, and
duplicates travel and are held like any record. Unequal output rates also close parity rows with missing units, which costs
space but no protection. Untried: weighing ranges by distinct keys in the sample, and dropping duplicates when a batch is sorted.
