# K6: Export cleanups are dropped

## Found by

A reading of the journal, the manual and the code.

## How it showed

A worker that returned after a catalog restore, or after 100 further cleanups, kept a removed export with its
`_SUCCESS`. After 10,000 deletions, it kept the files of older datasets.

## Cause

The restore erased the ledger, and the ledger and the tombstones dropped their oldest entries.

## Fix

A restore keeps the cleanups of the jobs that had ended, which is safe because they [name what they
delete](d-1-deferred-cleanup.md). The ledger drops nothing, and refuses new jobs at 10,000 entries. [No tombstone is
dropped](k6-dropped-tombstones.md).

## Cost

The catalog grows while a worker is down.

## Tests

`test_export_roots.py`: `test_returning_worker_runs_more_than_100_cleanups`,
`test_restored_catalog_keeps_the_cleanups_of_ended_jobs`. `TombstoneTest`.
