# What import and export refuse

## Problem

Import does not read the files, so no checksum can reveal that it took too few or too many. A missing or doubled file gives
a sort that succeeds with the wrong records. Export writes into directories that users own.

## Import

| Risk | Options | Choice |
| --- | --- | --- |
| A worker is down | Import from the live ones; wait; fail | Fail, naming it. `--worker` states a deliberate subset. |
| An unreadable directory, or an import root that has vanished | `glob(3)` skips both unless told otherwise, and cannot stop at a link that leaves the root | Our own walk over `fnmatch`, which fails on each |
| Two workers see one network file | Compare paths; compare device and inode; compare inode and times | See below |
| Mirrors that differ | Compare sizes; hash the ends; hash everything | Sizes. Hashing the ends costs two seeks per file and proves little, and hashing everything is a scan. Later replaced by a full comparison: see input-checks.md. |

Equal paths are normal for node-local files (`/data/1/part-0` on every host), and device numbers of a network file system
differ between hosts. Inode, size and modification time are not enough either: identically installed machines that unpack
files of one size with preserved times can agree on all three. Across hosts we therefore also require an equal change time,
which cannot be set, and an equal file name. On one host, device and inode decide.

A wrong guess: the tests for "the error names the node" looked for `worker-2`, which every path of a local cluster
contains. They still passed with the worker's name removed from the message. They now look for `worker worker-2`.

## Export

One file per partition would write to one disk, a quarter of a node's bandwidth, so a partition is cut into one file per
export root. Names carry the partition and the first record, so they sort in key order however a worker cuts.

A retry has to remove the files of the earlier attempt, because another assignment would leave overlapping ones. It does so
only where the marker `_INCOMPLETE`, or `_SUCCESS` with the same job ID, proves that an export wrote them. We considered
redoing only the lost worker's share. A worker that fails may have finished some files, and a full restart needs no record
of which.

The first version also restarted after a failure in the marker step. A review of it found that the lost worker may already
have written `_SUCCESS`, so that its records would exist twice under valid markers. Release 0.2.0 failed the job instead. [Fencing](export-fencing.md)
has replaced both rules.

## Verify

The reader's failover would hide a corrupt replica from the one command that is meant to find it. A scan therefore gets only
the local replica; its failure is recorded against that replica, and the coordinator reassigns the unfinished files.
