# K6: Export cleanups are dropped

## Found by

A reading of the journal, the manual and the code.

## How it showed

A worker that returned after a catalog restore, or after 100 further cleanups, kept a removed export with its
`_SUCCESS`.

## Cause

The restore erased the ledger, and the ledger dropped its oldest entry.

## Fix

A restore keeps the cleanups of the jobs that had ended, which is safe because they [name what they
delete](bug-d-1-deferred-cleanup.md). The ledger drops nothing, and refuses new jobs at 10,000 entries.

## Cost

The ledger grows while a worker is down. The limit of 10,000 deleted datasets is unchanged.

## Tests

`test_export_roots.py`: `test_returning_worker_runs_more_than_100_cleanups`,
`test_restored_catalog_keeps_the_cleanups_of_ended_jobs`.
