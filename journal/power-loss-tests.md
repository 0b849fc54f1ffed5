# Testing power loss

## Problem

Success is reported only after the output is synced, but no automatic test could tell whether an `fsync` was there: a
killed process leaves the page cache intact. The only evidence was one manual test on separate machines. File system calls
were spread over about 30 files in eight layers, as system calls, `std::filesystem` and streams.

## The interface

`io::FileSystem` has one virtual method for each call, with the contract of that call. `scripts/check-layers.cmake`
refuses the direct calls everywhere else. OpenSSL still reads the PEM files itself, and `posix_spawn` opens the logs of a
local cluster.

| Option | Verdict |
| --- | --- |
| A parameter, like LevelDB's `Env` | Rejected, not built. It would pass through nearly every constructor, down to configuration and credentials, and no caller ever needs two file systems |
| `LD_PRELOAD` or FUSE under the real program | Rejected, not built. Neither knows which line asked for a sync, and FUSE needs privileges in CI |
| One for the process, replaced by `ScopedFileSystem` | Chosen |

The cost is one indirect call for each system call. `sort-file` of 400 MB, five alternating runs on a loaded machine, took 0.73
to 1.35 s before (median 0.92) and 0.74 to 1.27 s after (median 0.83): no difference within that noise.

## The double

The first plan was LevelDB's: fail at sync number k, drop what is not synced, restart. That costs a cluster restart for each
k, and again for each sync that is to be shown necessary. It also tries only one of the states that a power loss can leave.
A missing sync that only orders two changes is invisible if everything unsynced is dropped.

So `RecordingFileSystem` records a history in one run, and `DurableState` computes the images afterwards:

- A file has the contents of its last sync. If it had no name then, it may be missing.
- Each unsynced change of a directory may be lost or kept. The images keep none, all, each one alone, and all but each one.
  This is weaker than ext4 with its journal. Other subsets and torn writes are not tried.
- Before each sync, with the file system locked, the test reads the real catalog from etcd. Every replica and parity file
  that a manifest or a sort's finished ranges name at that moment must be in the inventory of a real `ManagedDirectory` on
  each image, and match its checksums.

Waiting for the command to return instead of reading the catalog would be too late: the publication syncs the same directory
after the commit, and would hide a missing sync before it.

A sync has no effect that the program can see, so the same history serves to remove one. Each sync carries its source line.
`SyncSiteTest` finds all such lines in `src/`, ignores one at a time, and requires a violation. All 26 sites that store something are detected. To
check the method, I deleted two syncs from the source (a checksum file's, and the export directory's after the renames), and
the scenarios failed as predicted.

The restart is kept for what images cannot show, that the job then finishes. `ClusterRecoveryTest` blocks all syncs after the
first k, stops the five workers, and restarts them on the synced image. CI takes every 17th k.
`PIPESORT_POWER_LOSS_STRIDE=1` takes all: 111 sorts and the exports passed, in 60 s.

A first version stopped a worker and waited until it was down before the repair. That takes `failure_timeout`, which the test
sets to 60 s so that load cannot cause faults. It now restarts the worker without one disk.

## What it found

The paths of `put`, `sort`, `repair` and a fault-free export had no defect. Five others had:

| Defect | Fix |
| --- | --- |
| `sort-file` synced its output while it was anonymous. Where a link is durable only with the inode, both the old and the new output could be lost | Link, sync, rename, as for managed files. A kill during that sync now leaves a hidden file |
| An export attempt that crashed between `mkdir` and the sync of the parent left a directory that the retry never synced, so a successful export could vanish | The entry of the deepest existing directory is synced too |
| After a crash during a publication, the repeated command found the marker and never synced it | The scan at the start syncs it |
| A deleted dataset's files could return, if a foreign file kept the directory | That directory is synced |
| The last stage of a rotation could leave `previous_token` without `token`. The next rotation then accepted the old token again | Its removal is synced first |

Reading the code found that a local cluster never synced its new directories.

Left as it is: a new worker that loses power between the markers of two disks reports the second as unmounted, and names the
file that the operator has to create.
