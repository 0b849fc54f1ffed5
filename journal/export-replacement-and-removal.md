# Replacing and removing exports

## Problem

An export could be overwritten only by a retry of its own job, and nothing removed it. Card data outlived `expire` on every host.

## Replacement

The simple way was to skip the refusal, as a retry does. Its first step removes the old export, so a replacement that is
cancelled, or finds a full disk, leaves nothing, and the old dataset may have expired by then. Instead the old files and marker
stay while the new files are staged. A further step, `retire`, removes them once the new records match the dataset's checksum. The
price is room for both exports.

At first `retire` deleted the old export, and the ledger committed beforehand that a failure must now remove it everywhere. A job that
was cancelled after that step, or lost a worker and then failed in its next attempt, left neither export. A check under faults found it.

| Option | Why not |
| --- | --- |
| Never fail after `retire`: the ledger finishes the renames, also on a worker that returns | A worker that is lost then takes its files along, and no new attempt may start, since that could fail. The job would succeed without a whole export |
| New names beside the old ones | Consumers read `part-*` |
| Rename the old files into a hidden directory | A fenced move takes two renames, through the staging directory, and the next attempt deletes what lies there |
| **A backup of hard links, which one rename publishes** | Chosen. A failed job restores it, and a successful one removes it after its commit |

The backup is removed by the ledger, a moment after the job's end. As a last step of the job it would precede the commit, and a
cancellation in between would again leave nothing. The backup is named by the attempt that made it, so that a late removal needs
no claim and spares that of the next job.

Workers that share a directory revoke at the same time, and one could take the files that another has just restored for those of the
failed job. So a worker that restores first removes the claims of the others, which repeat their step. A unit test runs a second worker
before each rename of the first. The power loss test found two faults: `_INCOMPLETE` could be durable without the backup, and a repeated
restoration failed on its own staged link.

An independent check then lost the old export with two failed replacements in a row. A cleanup that met a later attempt had counted as
done, which was true while every later attempt destroyed the contents. Now the first job left the ledger, and the second took its marker
for a confirmed one and dropped the backup. Such a cleanup is repeated until the later attempt has left neither a claim nor a backup.

After that, 879 replacements under faults all left the expected export. Once, a cancelled job's late `prepare` left an empty staging
directory, which the next export or `unexport` removes.

A claim removes earlier staging directories before it may refuse, or a cancelled replacement would leave its staged records behind.

## Removal

| Option | Why not |
| --- | --- |
| `rm` and `expire` also remove the dataset's exports | Exporting and then removing the dataset is how 0.2.0 users free the space |
| A list of exports in the catalog | It misses those of 0.2.0, and those of a restored catalog's future |
| By directory only | One missed night leaves its data forever |
| **A job that finds exports by their markers, by directory or age** | Chosen |

The age is that of the marker's `attempt`, which all workers share; modification times would split an export at the boundary.
Markers of 0.2.0 have none, and fall back to that time. Removal is the fenced step that already cleaned up after lost workers, and
the ledger runs it on a worker that was down.

Such a worker cannot be asked whether its files have been imported since. The job is refused if a dataset imports a file of that
worker whose path could be the export's. This may refuse too much while the worker is down, but never deletes an imported file.
