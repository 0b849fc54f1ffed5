# Restoring a catalog that is older than a repair

## Problem

Back up, lose one of 6 or 16 workers, let the repair finish, and restore: the dataset was `unavailable`, with all its records on disk. The repair had rebuilt the lost
files on other workers, encoded new parity, and deleted the old parity. The restored manifest listed only the dead worker and the deleted parity.
On larger clusters more of the old groups survive a repair.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep old parity until the next backup | The leader does not know about backups, and an older one fails the same way |
| Store each manifest on the workers too | A second copy of the truth, with keys in it, and its own rule for which version wins |
| **List the files that workers report** | A file ID is never reused for other content, and every registration already lists the files. The leader kept them as surplus, and only had to use them |

Only the last was built. It adds a replica if its file has too few usable ones, once all workers have registered or timed out. A file that is known only from an
earlier manifest does not count, because its disk may have been replaced. While a job pins the dataset, this happens only if the dataset is unavailable, since a
running repair lists its own files.

## Limit

Parity that was encoded after the backup cannot be used, because only the manifest says which units form a row. The dataset is readable, but has less or no protection until the next repair.
