# The mount

## Problem

Consumers run on the nodes. `export` reads and writes every byte again, so it takes about as long as the sort, and doubles the
space. Reading in place needs the service user, and code that reassembles stripes, checks blocks and rebuilds from parity.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who reads the disks | The worker, over the RPC that `get` uses | Opening the files in the mount process: it needs the service user, bypasses the disk queues of a running sort, and is a second read path |
| libfuse API | Low level: an inode belongs to one generation | High level: it has only paths, so a consumer in `NAME/` would see files of two generations across `--replace` |
| Names | Resolved at the coordinator on every lookup, 3 to 7 ms | A cache of a second: a script that sorts with `--replace` and then reads would get last night's data |
| Page cache | Kept | `direct_io` saves a copy, but before Linux 6.6 it refuses the shared mappings that `numpy.memmap` uses |
| Local partitions | A second tree, `.local/NAME/`, with the same inodes | A file or directory inside `NAME/`, which `NAME/*` would match |
| What is local | The worker whose first replicas hold most of the partition | Any replica: a per-node GROUP BY would count twice. Live workers only: two mounts could disagree |
| Access | The mounting user, and an optional group | World-readable: the mount would hand its credentials' rights to every local user |

On a host without a worker of its name, `.local/NAME` fails. An empty directory would let the consumer succeed with nothing.

libfuse's own loops end only after a signal, and the threaded one uses `pthread_cancel`. Ours polls `/dev/fuse` and an eventfd.

## Read-ahead

The kernel asks for 128 KiB to 1 MiB at a time, but four disks need tens of MiB in flight. A *stream* of consecutive reads gets
windows of 256 KiB, 2 MiB, 16 MiB and then the rest of the file, so short reads waste at most eight times what they consume.

One consumer, one worker, 1 GB on tmpfs, no throttle, on a machine with a load of 20 to 100, so only large differences count:

| Version | MB/s |
| --- | --- |
| One synchronous read at a time | 423 to 484; 633 to 899 with a raised priority |
| Asynchronous reads, each on the thread that received it, with 384 KiB kept for late ones | 334 to 884 with a raised priority, and 570 MB of memory instead of 95 |
| Asynchronous reads that get their stream and turn in the receiving thread | 855 to 1,084 |

The second version assumed requests of 128 KiB. `strace` showed 1 MiB, so a read that was overtaken opened a second stream with
its own read-ahead. No size of that margin is right for every kernel; keeping the order of arrival needs none.
`util::ThreadPool` would have started a thread for each request, so the pool is Asio's.

The first measurement with emulated disks gave 58% of their rate, on five nodes with 150 MB each. We suspected the read-ahead, but
`get` was as slow: the parity of each node lay on two disks, so the sort had put 84% of the partition on the other two. The
benchmark therefore prints `layout_bound`, the rate that the fullest disk allows.

## Results

`bench/handover_benchmark.py ARGUMENTS`, with emulated disks on tmpfs, on one 32-core machine with a load of 30 to 100. The fraction
is that of the slowest node, and includes the listing and the lease.

| Arguments | Sort, s | Mount, s | Fraction of the disks' rate | `layout_bound` |
| --- | --- | --- | --- | --- |
| `ratio --nodes 8 --tls` | 68.9 | 22.2, 22.2, 22.2 | 0.950, 0.952, 0.955 | 0.984 |
| `ratio --nodes 5` | 77.3 | 22.4 | 0.935 | |
| `fullspeed --nodes 1 --input-mb 2000 --tls` | 5.8 | 3.05, 3.06, 3.01 | 0.82, 0.82, 0.83 | |
| `fullspeed --nodes 1 --input-mb 2500 --tls` | 7.1 | 4.38, 4.12, 4.36 | 0.71, 0.76, 0.72 | 0.965 |
| `ratio --nodes 5 --input-mb 0.1` | 0.27 | 0.08 | | |

In the last two rows `export` took 7.7 and 0.14 s, `export --replace` 8.2 and 0.13 s, and `unexport` 0.77 and 0.02 s. Opening a
file and reading one record takes 30 to 66 ms on emulated disks, most of it the first window of 256 KiB.

## Full rates

At full rates the mount read at 79% to 87%, and a longer read was slower. We had suspected the load of the machine and the start of so
short a read, and then the CPU. A reader that printed its rate every 200 MB showed two other causes:

- The rate fell to 600 MB/s exactly where the manifest's stripes did not follow the disks in turn. Placement gives each stripe to the disk
  that will finish first, so a disk can wait nine stripes for its next one. 128 MiB were 5.8 stripes of a 3 GB partition, and four of a
  6.25 GB one, whose stripes are larger. A queue model of that manifest gave 0.86, 0.94 and 0.96 for 4, 5.8 and 8 stripes. Orders with
  parity are less regular, and need twelve.
- The first 200 MB took over twice their time. The window of 16 MiB lies within one stripe, so three disks idled.

So the last window has 384 MiB, in up to 128 buffers instead of 64 (256 in these runs; the pool has about 93), and a stream that began with the first record skips the window of
16 MiB. `bench/handover_benchmark.py fullspeed ARGUMENTS --tls --mount-only`, with the versions alternating on one dataset, on an idle
32-core machine:

| Version | `--nodes 1` | `--nodes 1 --input-mb 2000` | `--nodes 6 --input-mb 4000`, with parity |
| --- | --- | --- | --- |
| 128 MiB | 0.859, 0.866 | 0.889, 0.874, 0.884 | 0.718, 0.764 |
| 256 MiB | 0.939, 0.934 | 0.867, 0.880, 0.877 | 0.746, 0.808 |
| 256 MiB, without the third window | 0.948, 0.956 | 0.925, 0.929, 0.929 | 0.843, 0.840 |
| 384 MiB, without the third window | 0.958, 0.955 | 0.929, 0.925, 0.925 | 0.798, 0.859 |
| `layout_bound` | 0.973 | 0.969 | 0.937 |

A read takes about 3 core-seconds per GB in all. `perf` gives the consumer a third, for filling and copying the page cache. In the mount,
the kernel's copy is 11%, ours 9%, decryption 7% and the CRCs 5%, so no single cure would matter. The six nodes of the last column share
one kernel and 16 physical cores.

`ratio --nodes 32`, with several parity layouts, reads at 0.948 and 0.953, and at 0.953 with 64 buffers; its `layout_bound` is 0.977.
`standin --nodes 6 --input-mb 1300`, which spills, reads at 0.950 (one run).

Six nodes with parity on one machine miss 90%, and `fullspeed --nodes 5 --input-mb 1200 --consumers 1` on a virtual machine gave only 167 to 639 MB/s.
So `fullspeed` ran at full size on five eight-core machines, with TLS, parity, and disks emulated over tmpfs. Fractions of 800 MB/s, in the order of the nodes:

| Consumer | Fractions |
| --- | --- |
| `cat`, a new mount for each of three reads | 0.22 to 0.43 on all nodes |
| `dd iflag=direct`, a new mount, one node | 0.83 |
| `get --partition` of the local partition, twice | 0.85, 0.93 |
| `cat` in a cgroup of 128 MiB, the first read of the mount | 0.88, 0.66, 0.83, 0.82, 0.87 |
| The same, the next three reads, worst | 0.933, **0.861**, 0.941, 0.936, 0.942 |
| `layout_bound` | 0.948, **0.883**, 0.966, 0.961, 0.965 |

The first row is the machines' doing. They return free pages to their host, so `dd` into tmpfs wrote only 233 and 265 MB/s, and `cat` spent 30 of its
32 s in the kernel. The cgroup makes the page cache reuse its pages. The mount's own buffers have the same cost once, in its first read.

Each node then reads at 97% to 98% of what its placement allows, and **one node misses 90% because of that placement**. A stripe goes to the disk with the
shortest queue, whatever data that disk has already. Untried: evening out the data whenever the disks are not the sort's limit, as they were not here (71.5 s, through
the machines' tunnels), and reading the checksums of a segment's files without a seek back.

## Long parity segments

With several layouts, the parity of one segment lay on two disks of a node, so the sort gave the other two more stripes. The next segment
uses the other pair, and read-ahead hides that for segments of up to a few GB. No emulated profile has longer ones, but the firm's have 6 GB.
We therefore forced two layouts on 32 nodes with 281 MB each, and gave their stripe orders to the queue model with a window of twelve stripes:

| Parity groups of a layout | Sort, s | Mean fraction | Worst node | Mean with an unlimited window |
| --- | --- | --- | --- | --- |
| One | 34.5 | 0.843 | 0.800 | 0.909 |
| Two, alternating | 34.6 | 0.891 | 0.831 | 0.909 |

Groups now also alternate in segments of 1 GiB or more, where the second pair of files costs no time that matters. The last column is the
imbalance of whole partitions in that small setup, which spills; we did not find its cause.

## Listings

`ls -lR` resolves the dataset's name three times for each file, and each time was a request on a new TLS connection. A cache with any timeout
would again give last night's data to a script that replaces and then reads. Instead, a thread that is between the first and the last `readdir` of
a directory gets that directory's generation. That also keeps a listing consistent across `--replace`.

`bench/mount_listing_benchmark.py ratio --tls`: 25 datasets of 16 partitions, on a 32-core machine with a load of 55 to 110.

| Version | Seconds |
| --- | --- |
| 0.3.0 | 13.7, 13.2, 11.8 |
| Lookups from the listing in progress | 0.88, 1.04, 1.17; 0.89, 0.77, 0.90 |
| Also reusing the API connection | 0.39, 0.34, 0.33; 0.38, 0.40, 0.45 |

We had expected the 25 commits of leases to be the rest. `perf` gave half of the mount's time to libcrypto instead. An idle connection occupies one of
the coordinator's 512 threads, and there is a mount on each of 400 machines, so it is closed within 0.1 s, and only mounts reuse connections.

## Many cores, and the other commands

On tmpfs, 16 readers of one file reached 7% of a parallel read of the data files. **They still do, because the kernel's page cache is the limit.** We had
blamed the single connection, whose threads were saturated. But a FUSE server of 10 lines that answers from a constant buffer on 8 threads reached only
2.2 to 2.6 GB/s, with 3.0 to 3.2 s of the readers' CPU time for 3 GB, and 6.4 to 7.0 GB/s with `direct_io` and 0.5 s (a loaded Xeon). The mount cannot use
that mode on Linux 6.1 without refusing shared mappings, but a reader can open its file with `O_DIRECT`.

`bench/cpu_command_benchmark.py --input-gb 4`, on 16 cores of an idle AMD EPYC, with the versions alternating. Figures are GB/s. The parallel read reached
20 to 29, and the copy 15 to 18.

| Command | Before | After | The change |
| --- | --- | --- | --- |
| `get` | 1.9, 3.7, 3.0 | 2.3, 5.1, 4.3 | A client opens a connection for each of its network threads, of which there are up to half as many as cores |
| `put` | 1.9, 1.9, 2.2 | 3.0, 3.0, 3.0 | The same, and the content hash advances four records at once |
| `export` | 4.1, 4.2, 4.2 | 6.4, 4.8, 5.5 | Several files at once on a fast disk, since tmpfs serializes the allocation and the writes of one |
| `mount`, 16 readers | 0.9, 1.7, 1.8 | 1.7, 1.9, 1.9 | Those connections, replies without a copy, and one read-ahead shared by the streams of a partition |
| `verify` | 7.9, 11.0, 13.0 | 8.6, 13.4, 13.0 | Twice the threads, with 4 MiB of buffers each. Both were removed again |
| `import --parity`, four workers | 1.7, 1.6, 1.8 | 1.8, 2.0, 1.9 | None |

These gained nothing beyond the noise (one run each): all network threads of the worker from the start, buffers that fit the cache for `verify`, `export`
and the mount, and a kernel read-ahead of 1 MiB. About 0.08 s of `verify` does not depend on the size, so it scans at about 18 GB/s.

Several files for each disk did not help `put` either (1.8, 3.2 and 3.0), and were removed. A [later comparison](command-times.md#put-of-a-file) showed a gain, and they returned.

Sixteen readers with `O_DIRECT` reach 2.9, 3.0 and 3.1 GB/s, against 4 to 5 of `get`. So the page cache is not the only limit below the aim of 8.

A byte that reaches a reader is copied five times: from tmpfs, into the socket, out of it, into the page cache, and to the reader. A parallel read copies it
once, so a fifth of its rate is the roofline of this design. Memory shared with a local worker would save two copies and two CRCs. It was not built.

## Faults

- **Killing a reader.** The kernel waits for the answer to a request that the mount has taken. The usual cure, `EINTR` after any signal, is
  dangerous here: `os.path.exists` and `glob` take the error for a missing file, so a timer during a failover would give a partial result. The mount reads
  the pending signals from `/proc`, and answers only for `SIGKILL`, `SIGINT` and `SIGTERM`. One limit remains, by reading of the kernel's locking: a process
  that waits in the kernel behind another process's first lookup of a name has no request of its own, and dies only once that lookup ends.
- **A killed mount.** `auto_unmount` needs `fusermount3` to survive, and killing a process group or a unit ends it too. The old test killed only the mount.
  A new mount now detaches a directory that gives `ENOTCONN`.
- **Rotation.** The mount compares its credential files twice per second. A change also closes its connections to workers, because a connection keeps
  the identity that it began with, and signatures are specific to one token.

## The cookbook

Its per-node programs opened files by path, so they could mix generations. Nothing noticed a node that had not run. And the join paired files by name,
which is wrong after the next merge. `.manifest.json` now gives the generation and all partitions through the open directory, so the combining step can
count each partition once. We considered a hash of the bounds, to refuse a stale join. Choosing the table's partitions by their key ranges is as short, and
gives the right answer instead of an error.
