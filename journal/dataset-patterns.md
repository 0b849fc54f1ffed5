# Patterns of dataset names

## Problem

A history in one dataset is rewritten each night, so the night's work grows with its age. With one dataset for each night,
a lookup needed a command for each, and a merge of the results.

## Sorts

The client could expand a pattern from a listing. But a command that is repeated after a lost answer would then have other
arguments whenever a night had come or gone, and would be refused while its job was running. So the coordinator expands
it, in the step that binds the names to generations. The job's identity has the pattern, and its stored request has the
names. A further match makes the job outdated, through the check that keeps a merge into its own input from running twice.
An output that matches is refused, because a repetition would read it.

## Lookups

The client lists the datasets once, and takes a lease for each listed generation. If one has changed, it starts again.
Leases by name alone could pair an old night with a new one into which its records were moved.

All datasets share the 64 search threads, and a listed key is checked for misspellings across all of them. The merge
fetches windows through short-lived readers. Keeping a reader for each dataset was rejected on paper: each needs a few
records of the 512 MiB arena, so 1,000 datasets of large records would wait for each other forever.

With 365 datasets of 20,000 records on three local workers, on a shared machine with a load of 45 to 65 on 32 cores:

| Command | Seconds |
| --- | --- |
| One key in one dataset | 0.05 to 0.07 |
| One key in all | 2.18 to 2.71 |
| The same with 16 leases at a time instead of 8, and their release in parallel | 1.84 to 2.28 |
| 200 keys in all | 7.7 |
| All 730 MB | 5.7, in 321 MB of memory |

The client uses 0.5 s of CPU time for one key, and parallel requests gained little. The likely limit is the coordinator,
which handles 730 lease requests one at a time. That was not profiled. One request for all leases would remove them, and
the retry too.
