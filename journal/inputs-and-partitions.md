# Several inputs, and control of partitions

## Several inputs

Ordinals simply continue from one input to the next, so stability, resending and the proof needed no change. One manifest made
of all inputs would have been less code, but each dataset has its own directory, parity unit and checksum.

The sum of the inputs' checksums is not enough. The usual job adds an imported night, which has no checksum, to a history that
has one, and the sum would then be unknown. Members therefore report a tally for each input.

`sort history tonight history --replace` is the first job that is not idempotent. With `--retry-failed`, a job whose input has
changed used to run again, which would have added the night twice. Such a job is now refused, and needs a new ID.

The API keeps `input`, and adds `inputs`. A repeated `input` would have had the same wire format, but would have turned a string
of the JSON responses into a list.

`sort-file` reads a pipe straight into the run store, with the reader of `put`. Copying it to a file first would allow second
reads, but costs more than they save. Each chunk of a file opens it and compares its status, which replaced two checks of the
whole file, and needs no descriptor for each input.

`sort-file a b c` at first replaced an existing `c`, so `sort-file *.dat` destroyed the last input. An option such as `--output` would be
safest, but OUTPUT is positional by contract. With several inputs an existing regular file now needs `--replace`. One input still replaces
its OUTPUT, as scripts for 0.2.0 expect, so a pattern that matches exactly two files remains a hazard.

## Groups

A splitter that is no longer than the group's key fields cannot divide a group. Truncating the usual splitters would do, but
then a frequent group leaves several members without a range, and shares its own with a whole further part. The selection
instead walks the sample group by group, and divides what is left among the members that are left.

Cuts stay as fine as before, because with few groups rereading would have no steps. A range that ends at a cut after lost input
could divide a group, so it is redone.

Offloading would keep a partition logically whole, but consumers expect it on one node, and the offload rule would take a large
group for a slow member. It is off.

## Bounds of another dataset

The bounds are the first keys of its partitions, cut to the group's fields. An output with such bounds stores them, because its own
first keys would move them every night, and it keeps empty partitions, so that partition K always joins partition K. A reference
whose groups span partitions is refused: any bound would make the join silently incomplete.

A member merges one range in a round, and a dataset that has been through a recovery has two partitions on most workers. Several
ranges for each member would have touched cuts, markers, parity and results. Further rounds do it instead, for one more scan each;
they do not count as recovery or toward the round limit. The prediction does not include them.

Ranges have to ascend with the member index, so such a round lists its members in the order of their partitions.

A worker or disk that is lost between a finished range and the commit leaves that partition with its second replicas, possibly on several
workers. Merging it again would cost a scan, and a loss just after the commit has the same effect. So the commit only reports it.

## Space

The sample gives the size of each range, and one above the free space of a worker is refused before the exchange. If the sample
was too low, the member overflows; a second round with an overflow refuses the job. The limit is that of the worker with the least
room. The heap for the index of the runs is planned for a mean range, so a far larger one can exceed the memory limit by 1/1500
of its size.

## Times

One run each, emulated, on a machine with other load. Small is `standin --nodes 4 --input-mb 1`, and large is
`ratio --nodes 8 --disk-mb 15 --link-mb 94`.

| Options | Small | Large |
| --- | --- | --- |
| One input | 0.26 s | |
| Two inputs (`--history` 0.9 and 0.01) | 0.28 s | 21.0 s |
| The same with `--partition-like` | 0.31 s | 21.2 s |
| `--group-prefix 1`, large with `heavy-keys` | 0.26 s | 22.3 s, with a largest range of 1.10 x the mean |

`sort-file --threads 4` on tmpfs, three runs each:

| Input | 1 MB | 1.5 GB |
| --- | --- | --- |
| One file, 0.2.0 | 0.24 to 0.25 s | 2.9 to 3.0 s |
| One file | 0.24 to 0.26 s | 3.2 to 3.7 s |
| Ten files | 0.25 to 0.26 s | 3.3 s |
| A pipe | 0.24 to 0.25 s | 3.4 to 3.6 s |

The gap to 0.2.0 is not from opening the file for each chunk: the commits before and after that change took 3.0 to 3.5 s and 3.1
to 3.2 s.
