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

An independent tester of the clients, which is a model, then saw `cancel` make an `unexport --older-than` succeed whose
inspections had all failed, so that it removed nothing. Such a job now fails before it begins a removal.

If only some inspections had failed, `cancel` still turned the exit code 1 into 0. It now ends the job as succeeded only
if the job has told this leader's ledger that it knows of no unusable root, and of no export that only down workers have.
Otherwise the job fails, and the removal continues. That is not stored, so after a failover the job must inspect again
first. Letting the job run on was rejected, because the API answers a cancellation with the final status.

## Rejected and failed attempts

Truncating an open file would be fenced by its inode, but would destroy a user's hard link to it, and cut off its
readers.

## Cost

Those first deletions are checked against later attempts, but not [fenced](export-fencing.md). They could hit a later
export only if the worker is paused between the check and the call, on a full shared root, for the whole of that export.

## Tests

`test_export_roots.py`: `test_unexport_that_has_begun_to_remove_is_not_cancelled`, `test_unexport_frees_a_full_root`.
The power loss scenario `ExportRemovalWithoutSpace`.
`test_unexport_begins_no_removal_if_every_inspection_fails`,
and the tests `test_cancellation_does_not_hide_*`.
