# The threads of a worker

## Problem

After `cluster start --nodes 1000`, a `generate` and a sort, 394 workers of release 0.5.0 had exited with only "Resource temporarily
unavailable". They had reached a `kernel.pid_max` of 32,768. That leaves about 31 threads for each worker.

Sampling `/proc/PID/task` of 16 workers with four disks and `--threads 1`, on tmpfs, showed up to 60 in a sort:

| Threads | Purpose |
| --- | --- |
| 20 | File system calls: 4 for each disk, and 1 for its free space |
| 16 | Requests: 4 for each disk |
| 19 | The round |
| 5 | Control, signals, the disks' watchdog, the network, and the emulated link |

Nearly all of the first 36 were idle. A burst started a thread for each queued operation, and the threads then took turns, so none was
ever idle for the 2 s that would have ended it.

## Changes

The figures are for a sort of 8 or 12 MB per worker. The 16 workers were pinned to one core, which is about the ratio of 1,000 workers on
32 cores. The *mean* is the highest total of one sample, divided by 16, and is what counts toward the limit. The *peak* is the highest count
of any worker. Each row includes those above it. Other work loaded the machine.

| Build | Mean | Peak |
| --- | --- | --- |
| 0.5.0 | 53 | 57 |
| Idle disk threads exit after 20 ms. Four functions of the round run on threads that only waited to join (`run_and_join`) | 38 | 42 |
| They exit after 1 ms | 35 | 40 |
| A queue starts one thread at a time, and the thread that takes an operation starts the next. A worker with one thread runs two requests per disk | 26 to 27 | 29 to 34 |
| Back to 20 ms (kept) | 26 to 27 | 35 |

- **1 ms was a mistake.** Four workers with four threads then needed 3.9 to 4.1 CPU seconds for a sort of 1 GB, against 3.3 to 3.8. With the
  later changes it saved no threads in the mean either.
- A sample reads hundreds of small pieces, which keeps every allowed thread busy. Only the lower queue depth helps there.
- A thread now stays while operations are queued, even if it may not start one. With the short timeout, the second thread of a hard disk
  would otherwise exit during each long request, and the next request of the stream would not overlap it.

Each disk still has its own threads, so a hung one takes none from the others. These options were not built:

| Option | Why not |
| --- | --- |
| One pool with a fixed size for all disks | Hung disks would take all of its threads |
| Further threads only when the running operation is late | On an overloaded machine every operation is late, which is when threads are scarce |
| `io_uring` | The calls and the emulated disks would still need threads, and the kernel's own workers have process IDs too |

**1,000 workers have not been run again.** 27 threads each fit, but larger clusters open more connections and serve more peers' requests
at once, so that is a projection. Single workers still exceed 28 for moments.

## A worker that gets no thread

Tasks, peers' requests and disks already failed only the operation that lacked a thread. The control thread did not: it starts threads to
store the leader's revision and to apply dataset commands, and its exception ended the process.

| Option | Verdict |
| --- | --- |
| Queue those commands until a thread can start | The worker stays registered, so commits would wait for its confirmation without a limit |
| Block the control thread meanwhile | It could not release tasks, which hold the threads. If all workers of a machine did that, none would continue |
| Drop the connection, and keep the state | A command that has reached only some disks would need a guard of its own |
| Destroy the node, and create it again in the same process | Kept. It frees all threads, and the cluster sees a restart, which it already handles |

The worker logs `worker_waits_for_threads` with the settings to check, and starts again when it can have 16 threads. A task's failure has
the same message.
