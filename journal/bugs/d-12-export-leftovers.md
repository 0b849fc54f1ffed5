# D-12: A rollback leaves a marker or staged files

## Found by

Independent testing by models: connectors.

## How it showed

After a cancelled replacement, a worker without a part of the old export kept `_INCOMPLETE`, so `import` refused the
export. Staged files returned after a power loss.

## Cause

The revocation judged each directory alone, and the removal of a staging directory was not synced.

## Fix

A revocation leaves no marker if its job has found a confirmed export anywhere. Releasing a claim syncs the directory.

## Cost

One more sync for each cleanup.

## Tests

`test_export_ownership.py`: `test_restored_export_has_no_incomplete_marker`. `test_export_roots.py`:
`test_staged_files_do_not_return_after_a_power_loss`.
