# Replacing and removing exports

## Problem

An export could be overwritten only by a retry of its own job, and nothing removed it. Card data outlived `expire` on every host.

## Replacement

The simple way was to skip the refusal, as a retry does. Its first step removes the old export, so a replacement that is
cancelled, or finds a full disk, leaves nothing, and the old dataset may have expired by then. Instead the old files and marker
stay while the new files are staged. A further step, `retire`, removes them once the new records match the dataset's checksum. The
price is room for both exports.

The cleanup of a failed job must know on which side of that step it failed: before, it has to leave the old export; after, it has
to remove it everywhere, or some hosts would keep a marker. So the ledger commits that change before the step. A claim now removes
earlier staging directories before it may refuse, or a cancelled replacement would have left its staged records behind.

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
