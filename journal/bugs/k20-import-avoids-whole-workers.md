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

`ImportJobTest.RepeatedCopiesStayOnTheOtherDisksOfWorkersOnWhichAWriteHasFailed`. It replaces a test on a real cluster,
which failed on an overloaded machine, where its throttled disks also offloaded files.
