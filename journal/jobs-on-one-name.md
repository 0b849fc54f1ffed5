# Jobs on one name

## Problem

Release 0.3.0 resolved a job's inputs at its submission, and published its output whenever it ended. With `--replace`, that
lost records with exit code 0. `tests/integration/test_histories.py` has nine cases, and all nine fail on that release. In the
first, three acknowledged merges of 2,000 records each into a history of 2,000 left 4,000 records instead of 8,000.

## Options for the order

These were compared on paper. Only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse a second job on a name | Safe, but two teams that each merge a feed would need retry loops |
| Resolve all inputs when the job starts | Wrong for `sort history feed history --detach`, then `put feed --replace`, then the same sort again: both would merge the second feed. It also does nothing for an export of higher priority, or once jobs overlap |
| Make `put` wait for earlier jobs, and later jobs for it | The client of a put may have died, and would then block the night for a minute |
| Compare the generation at the commit only | Safe, but of two merges one always fails, after all its work |
| Bind names at the submission, except those that an earlier unfinished job writes; compare at the commit too | Chosen |

A name that an earlier job writes is pending, and is bound in the scheduling pass after that job's end, before any later writer
can start. The binding is not in the writer's own transaction, because a thousand jobs may be waiting. A new leader makes the same
pass first. A writer need not wait for earlier readers, since they have pinned their generation.

`put` and `rm` take effect at once, and the job that would undo them is refused, on the next tick rather than after its work. A
first draft refused a job only if both an input and its output had changed, which is enough for serializability. But a user who queues a
sort and then uploads to the same name expects the upload to stay, so any other generation of the output now refuses the job.

## The key of a history

A sort without `--key` takes the key of its sorted inputs. Keys must be equal: taking the common prefix of `0:10` and
`0:10,10:4` would let `--unique` drop records that the second input had kept. An explicit key is never refused, since sorting a history
by another key is ordinary. `--unique` is not inherited, because a default must not drop records. `group_prefix` became an optional
field, so that 0 can turn the groups off.

## What a dataset contains

The manifest of a sort lists the job IDs of its inputs, and its own. Generated IDs are left out: nobody repeats them, and a merge
every minute would add 12 MB in a year. Chosen IDs add about 7 kB for a year of nights. A repeated ID is refused rather than answered with
success, as it already was while the coordinator remembered the job and later merges had replaced its output. The manifest lacks
the job's arguments, so a success could hide a different feed under a reused ID.

## `expire --keep`

Keeping the last names alone fixes the backfill, but deletes the newest datasets if names are weekdays, or dates without a
year. Recognizing dates in names would be a guess. `--keep N` therefore keeps both the N newest and the N last by name. That costs
up to N more datasets until N further nights have run.
