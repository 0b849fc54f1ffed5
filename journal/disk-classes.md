# Work classes in the disk queues

**Problem.** A lookup took 6 to 13 s during a sort. The queue had one order: the sort's urgent reads first, then time slices for the oldest stream. A lookup's
read also queued for memory behind the sort's transfers.

## Choices

- **Weights, not priorities.** Making lookups urgent was one line, but a reader of many small ranges could then stop the sort. Start-time fair queuing
  charges each class for its seeks and bytes. A class that has just become active starts level with the others, so it is served next without a special rule. Each class keeps the
  old queue for its own requests, so a sort alone is ordered as before.
- **Time slices between classes.** Plain fair queuing would alternate two streams every 50 ms, and spend 14% on seeks. Two busy classes take turns of 32 seek times.
- **The class is a property of the thread**, inherited by the threads that a task spawns, and carried in requests to peers. A parameter would have passed through every reader,
  writer and run store.
- **A lookup is any small read without a job.** So `get` and the mount need no flag, and a client cannot claim a job's weight.
- **Lookups have their own 480 KiB**, outside the arena, so the sort keeps all of its records.
- **The pieces of a request stay together within their class.** Otherwise the end of a time slice, or the sort's own urgent reads, would cut its long requests and add seeks.

## Each change's gain

Measured under emulated disks and links, on one 8-core machine: `side_load_benchmark.py ratio DIR load alone side-load --nodes 8`, with one lookup per second, about 70
per run, so the 99th percentile is the maximum. All rows have the key index and the lookups' own memory.

| Queue | Lookup median, s | 99th percentile, s | Sort alone, s | Sort with lookups, s |
| --- | --- | --- | --- | --- |
| One class, whole requests | 2.09 | 6.82 | 70.3 | 70.2 |
| Classes | 0.31 | 0.70 | 70.5 | 70.8 |
| Classes and pieces | 0.19, 0.20 | 0.26, 0.28 | 70.1 | 69.9, 70.6 |

## What pieces cost on a kernel's disk

The emulation cannot show that, so: `disk_rig_benchmark.py fullspeed --nodes 1 --disks 1`, ext4, alternating runs on a busy machine.

| | Whole requests, s (seeks) | Pieces, s (seeks) |
| --- | --- | --- |
| Preallocation by the size of a piece | 23.55 (255), 23.39 (253) | 23.75 (278), 23.62 (278) |
| Preallocation by the size of the request | 23.50 (261), 23.48 (262) | 23.51 (266), 23.78 (307) |

Pieces had shrunk each file's first extents, which the second row undoes. Its last run also spilled 50 MB, which the other seven did not. So pieces cost between 0 and 1.3%, and
these few runs do not prove that the preallocation was the cause.
