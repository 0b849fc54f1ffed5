# Retiring a worker

## Problem

After `nodes drain` and `repair`, a worker was `drained` although it still held its part of every export, and every moved file that a
lease pinned. The runbook stopped it at once. Consumers lost those export files, and the machine left with card data. Repair also ignored a
replaced generation that a mount had open, and a mount could learn a new placement only by the dataset's name.

## Exports

| Option | Why not |
| --- | --- |
| Move the files to another worker | Two markers on two machines would have to change at once, or a consumer counts a file twice or never. It also needs a new transfer of plain files |
| Export again automatically | The dataset may have expired, and seven nights of 40 TB are no side effect of a drain |
| A list of exports in the catalog | It misses those of earlier releases, and files that an operator has moved |
| **Ask the draining worker, and refuse** | Chosen. New exports avoid the worker, so waiting is a solution too |

On shared storage a draining worker sees files that it takes nothing of. One worker that stays is asked too, and a directory with the same marker and
names on both does not count. Storage that only some workers share may be refused needlessly; `--force` covers that. The listing is not stored, so
`nodes remove` does not refuse if the leader has changed since the worker stopped. The runbook relies on `nodes retire`, which runs before that.

## Managed files

We first suspected that the deletion raced with the runbook's `systemctl`. On tmpfs the files were gone before `repair` had returned; they stayed only under a
lease. `nodes retire` waits for both, since a real disk deletes more slowly.

Waiting for every lease to end would let one open file on a mount keep a machine for days. A mount now sends its placement version with each
renewal, and gets the new manifest if it differs, also for a generation without a name. Its lease then no longer keeps the earlier files. A `get`
cannot change its placement, and still keeps them.
