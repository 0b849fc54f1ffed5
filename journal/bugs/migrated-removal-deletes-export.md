# A removal that 0.4.1 has deferred deletes another export or imported files

## Found by

Independent testing by a model, of the fix for [D-1](d-1-deferred-cleanup.md).

## How it showed

Under 0.4.1, `unexport current/night` waited for a worker that was down. The user upgraded, and renamed the parent
directory `next` to `current`. The returning worker deleted its part of the export that had been `next/night`. It also
deleted files that another worker had imported from its root after the upgrade. A `chown` of the directory cancelled
the removal.

## Cause

A removal of 0.4.1 names no export. To run it all the same, the worker took a directory whose ctime was older than the
job for the job's export. A rename of the parent leaves that ctime unchanged, and a `chown` changes it. Without an
export ID, the ledger could not make an import wait either.

## Fix

The comparison of the ctime is undone. A removal deletes only the confirmed exports that its job has inspected, so one
of 0.4.1 deletes none.

## Cost

The part of the old export stays on the returning worker, without a warning. The changelog's upgrade steps say to repeat
the command.

## Tests

`ExportLedgerTest.MigrationAuthorizesNoDeletionForAStoredRemovalThatNamesItsJob` and
`ExportReplacementTest.RemovalWithoutAnInspectionKeepsAConfirmedExportThatIsOlderThanItsJob`. The second replaces a
test that asserted the deletion.
