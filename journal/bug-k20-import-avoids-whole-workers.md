# K20: An import avoids whole workers for one full disk

## Found by

A reading of the journal, the manual and the code.

## How it showed

With one disk full on four of five workers, `import --parity` put 240,000 of 600,000 records on one disk of the fifth.

## Cause

A failed write excluded its worker.

## Fix

It excludes only its disk.

## Cost

A worker whose disks fail one after another can cost an attempt for each.

## Tests

`test_import_with_parity.py`: `test_repeated_copies_use_the_other_disks_of_workers_on_which_a_write_has_failed`.
