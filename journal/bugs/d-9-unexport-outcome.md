# D-9: unexport reports another outcome than it has

## Found by

Independent testing by models: history and connectors.

## How it showed

A cancelled `unexport` deleted everything. One on a full root exited with 0, and deleted nothing.

## Cause

The ledger finishes a removal that has begun, but `cancel` ended the job as cancelled. A removal needed a staging
directory and a new marker.

## Fix

Once the removal is committed, `cancel` exits with 3. At first it ended the job as succeeded. After `ENOSPC`, the worker
renames `_SUCCESS` to `_INCOMPLETE`, and deletes one file at a time until its claim fits. Any claim that meets `ENOSPC`
first deletes the staging directories of earlier attempts, which lets a rollback run on a full root. If they free too
little, the old export stays in its backup until there is space.

An independent tester of the clients, which is a model, then saw `cancel` make an `unexport --older-than` succeed whose
inspections had all failed, so that it removed nothing. Such a job now fails before it begins a removal.

If only some inspections had failed, `cancel` still turned the exit code 1 into 0. The first remedy let the job succeed only
if it knew of no unusable root, and of no export that only down workers have. An independent tester of that fix, which is a
model, showed that it missed a read-only root, whose inspection succeeds. So a job that is cancelled during its removal now
always fails, and the removal continues. Letting the job run on was rejected, because the API answers a cancellation with
the final status.

That tester also saw `cancel` exit with 3 for an `unexport` that had failed earlier, because it tested the counter
`unexport_deferred`. A cancellation now has its own event, `unexport_interrupted`.

## Rejected and failed attempts

Truncating an open file would be fenced by its inode, but would destroy a user's hard link to it, and cut off its
readers.

## Cost

A job that is cancelled during its removal exits with 1 even if the workers then remove everything.

Those first deletions are checked against later attempts, but not [fenced](../export-fencing.md). They could hit a later
export only if the worker is paused between the check and the call, on a full shared root, for the whole of that export.

## Tests

`test_export_roots.py`: `test_unexport_that_has_begun_to_remove_is_not_cancelled`, `test_unexport_frees_a_full_root`.
The power loss scenario `ExportRemovalWithoutSpace`.
`test_unexport_begins_no_removal_if_every_inspection_fails`, `test_cancellation_of_an_unexport_that_has_failed_exits_with_zero`,
and the tests `test_cancellation_does_not_hide_*`.

**Open.** An independent tester, which is a model, found two more, and no fix was tried. Both have expected failures in
test_open_operator_limits.py.

- A regression: `list_later_removed_directories` counts only succeeded jobs, so an earlier export undoes a cancelled removal that
  overtook it through a symbolic link. The fix stays, because a false exit code 0 is worse.
- `is_selected_by` never matches the directory `.`, so a removal by age does not forget an export that is already gone.

**Wrong advice.** The same tester found that a cancelled removal printed the default next step, which speaks of workers that are down.
The event `unexport_interrupted` now has its own, which `test_unexport_that_has_begun_to_remove_is_not_cancelled` requires.
