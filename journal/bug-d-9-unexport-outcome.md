# D-9: unexport reports another outcome than it has

## Found by

Independent testing by models: history and connectors.

## How it showed

A cancelled `unexport` deleted everything. One on a full root exited with 0, and deleted nothing.

## Cause

The ledger finishes a removal that has begun, but `cancel` ended the job as cancelled. A removal needed a staging
directory and a new marker.

## Fix

Once the removal is committed, `cancel` ends the job as succeeded, and so exits with 3. After `ENOSPC`, the worker
renames `_SUCCESS` to `_INCOMPLETE`, and deletes one file at a time until its claim fits. Any claim that meets `ENOSPC`
first deletes the staging directories of earlier attempts, which lets a rollback run on a full root. If they free too
little, the old export stays in its backup until there is space.

## Rejected and failed attempts

Truncating an open file would be fenced by its inode, but would destroy a user's hard link to it, and cut off its
readers.

## Cost

Those first deletions are checked against later attempts, but not [fenced](export-fencing.md). They could hit a later
export only if the worker is paused between the check and the call, on a full shared root, for the whole of that export.

## Tests

`test_export_roots.py`: `test_unexport_that_has_begun_to_remove_is_not_cancelled`, `test_unexport_frees_a_full_root`.
The power loss scenario `ExportRemovalWithoutSpace`.
