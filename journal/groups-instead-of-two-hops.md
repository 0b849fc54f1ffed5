# Merge groups instead of two hops

## The question

The [two-hop exchange](two-hop-exchange.md) let 1,000 small workers sort with few connections. Merge groups also collect batches for a few
targets, and route records through the receiver's rack. Can they replace it, and the [early spill](spread-disk-rates.md)?

## 1,000 workers on one machine

`cluster start --nodes 1000` (256 MiB, four disks on tmpfs, no emulation, `kernel.pid_max` 32,768), 8 GB of `heavy-keys` with parity, on 32 cores. One
sort is healthy, and in a second one a worker is killed after 8 s. Each finished output was verified. Each row has three clusters.

| Build | Healthy, s | With the loss, s | Most threads on the machine | Largest worker |
| --- | --- | --- | --- | --- |
| Two hops, 195f55d9. One cluster did not start, for a cause that was not found | 22.3, 26.1 | 30.6, 42.1 | 21,210, 19,953 | 97 MB |
| Groups, 58dd6b80, while the host delayed the machine's CPUs in the first two runs | **Not within 100 s, twice**; 30.3 | 36.9 | 32,684, 32,665, 24,190 | 124 MB |
| The same build on a quiet host | 49.2, 30.5, 29.3 | 47.4, 36.5, 36.8 | 25,598, 23,879, 24,013 | 126 MB |
| Groups with fewer threads, c016baf8, alternating with the row above | 27.7, 28.5, 28.0 | 36.6, 35.4, 34.1 | 21,275, 18,992, 19,809 | 129 MB |

The last build was not seen on a busy host, so its margin there is unknown. Groups are about 4 s slower than two hops were, on cores that 31 workers
share. A distribution round connects every pair of workers, as a direct sort does. Giving each sender a few holders in each group would avoid that, but a
lost holder's pieces would then lie on few disks, and their second scan would take that much longer.

What the first attempts showed:

| Finding | Cure |
| --- | --- |
| A round with rebuilt input started 15 threads for fetches on every worker | They start when all others are busy. The mean fell from 14.5 to 1.2 |
| A streamed scan has two readers for each disk | One, if the disks outrun the worker's only thread. Such a worker also has two threads for each disk's calls instead of four |
| A merge round closed the connections to the other groups, and each fault opened them again | They stay open. Not measured by itself |
| Scheduling delays on tmpfs counted as slow disks: 101 members left in 28 rounds of 250 workers | See [late-members](late-members.md) |
| A read that gets no thread marks its replica as bad until a repair has found it intact | Not cured. Passing the error on instead broke the use of another replica when descriptors run out |
| `generate --parity` takes the coordinator to 266 MB with 400 workers and 1.5 GB with 1,000, because each task has a copy of the parity plan | Not cured. A sort of 400 workers took 122 MB |

## The name

`--exchange two-hop` was at first a plain synonym of `grouped`. The chaos tests then failed: workers of 48 MiB have no room for buckets, so a command
that 0.5.0 ran was refused. It now asks for groups where they fit. Commit a73d2977 removed the relays.

## The early spill stays

The plan was to remove it too. But it acts only in a direct sort on up to 200 disks, where the planner rarely chooses groups, and they take about a fifth longer
when healthy. Removing it would cost such sorts the 7% that it was measured to gain on disks with spread rates, and nothing would take its place.
