# D-6: A confirmed export has old files under its new marker

## Found by

Independent testing by models: connectors and leads.

## How it showed

After a power loss during a retry, or a root that was unmounted for the step `retire`, `_SUCCESS` listed files of both
generations.

## Cause

The removal of the old files was not synced, nothing checked that it had happened, and `complete` listed what it found.

## Fix

Every attempt runs `retire`, which removes the old files, syncs the directory, and then creates an entry in its staging
directory. `publish` and `complete` skip a directory without that entry. The job starts again if it had files there, and
the ledger removes the directory otherwise.

## Rejected and failed attempts

Listing only the worker's written paths is wrong on a shared directory, where each worker writes the marker for all.
Names would not tell old files from new ones either.

## Cost

One more sync for each directory.

## Tests

`test_export_roots.py`: `test_old_files_do_not_return_after_a_power_loss_during_a_retry`,
`test_root_that_misses_the_step_retire_gets_no_marker_over_its_old_files`. The power loss scenario `ExportRetirement`.
