# Files that nobody lists

## Problem

A worker that was paused during a `put` kept its unfinished, preallocated files for ever, and a cancelled repair kept its
finished copies until the worker registered again. Both have one cause: the coordinator saw a worker's files only at the
registration, and sent deletions only when a job ended. Whatever was written around those two moments was missed.

## Options

| Option | Fault |
| --- | --- |
| A cancelled repair discards what it had planned | Misses failovers, and copies that finish after the cancellation |
| Drop unfinished files when their connection closes | An idle connection that breaks would fail a write that survives today. Does not cover finished files |
| Send the whole inventory periodically | Cost grows with the data that is at rest |
| **Heartbeats list the datasets that changed, and those with unfinished files** | Chosen; the others were not built |

The coordinator treats these reports like an inventory, so the existing rule applies: a file is deleted only when nothing
pins its dataset and the listed replicas are all present. Surplus files are now tracked by disk and not by worker, because
a second copy can lie on another disk of a holder. A file that the manifest does not name at all is deleted only while the
dataset is healthy, which keeps an outdated catalog from deleting newer parity files.

Heartbeats do not trigger a `publish` command. Its list of files to keep would be older than the command, and could
delete the copy that a running repair has just finished.

## Left

A managed copy of an imported file stays until its dataset is removed if the manifest lists only imported replicas. After
a restore from an old backup, it may be the only copy.

The first version of the repair test slowed one disk to 10 kB/s. A request that is in progress keeps that rate, so the
test sometimes timed out. It now makes the disk hang.
