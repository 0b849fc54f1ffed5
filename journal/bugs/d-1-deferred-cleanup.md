# D-1: A deferred cleanup deletes a renamed export or imported files

## Found by

Independent testing by models: connectors and guards.

## How it showed

While one worker was down, a user ran `export new next`, `unexport current` and `mv next current` on a shared root. The
worker returned, and deleted the new export. In another case, a deferred `unexport` deleted files that had been imported
since.

## Cause

The stored task named only a directory, and removed whichever export with a lower attempt was there. Only the job
checked for imported files.

## Fix

- The step `inspect` reports the identity of each confirmed export, which is the attempt in its marker. The ledger
  stores those, and the step `remove` deletes no other confirmed export.
- The list task reports the export that each file belongs to. An import waits for, and then refuses, an export that a
  pending cleanup names. So the job's own check for imported files stays true.

## Rejected and failed attempts

The ledger could check the imports again before each task. Cleanups and imports would then have to exclude each other
across failovers, and a hung export root would block every import. That was not built. A tester found that the first
version took a user's copy on shared storage for the export. The ledger therefore also stores the directories that the
job has removed itself, each identified by its first file name.

## Cost

An export that only a down worker holds cannot be inspected, so `unexport DIRECTORY` exits with 3 instead of deferring
it. A removal that 0.4.1 has left pending names no export, so it deletes no confirmed one, and
[must be repeated](migrated-removal-deletes-export.md). A copy of a down worker's own directory cannot be imported
while its removal is pending, and [is deleted](restored-export-copy-deleted.md) if it replaces the original.

## Tests

`test_export_ownership.py`: `test_returning_worker_leaves_an_export_that_was_renamed_into_a_removed_directory`,
`test_export_whose_removal_is_pending_is_not_imported`.
