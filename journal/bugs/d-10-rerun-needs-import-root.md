# D-10: A rerun needs the import roots

## Found by

Independent testing by models: connectors.

## How it showed

After `import --parity` had succeeded, one missing import root made every rerun exit with 2, and a hung one with 5.

## Cause

The check of the earlier result took any error of the listing for changed input, and waited for every worker without a
timeout.

## Fix

For this check, the worker leaves out the roots that it cannot use, reports that, and still lists the others. A
root that hangs for `io_timeout` is one of those.

## Cost

A rerun waits for that timeout while a root hangs, and can exit with 5 once.

## Tests

`test_copied_import_reruns.py`: `test_missing_import_root_neither_fails_a_rerun_nor_hides_a_correction`,
`test_hung_import_root_neither_fails_a_rerun_nor_hides_a_correction`.
