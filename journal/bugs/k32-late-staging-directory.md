# K32: A cancelled export leaves an empty staging directory

## Found by

A reading of the journal, the manual and the code.

## How it showed

It was seen once in 879 replacements under faults, and was not reproduced on a real cluster.

## Cause

The step `prepare` of a cancelled job could create its staging directory after the cleanup had looked for it.

## Fix

The step checks its cancellation after it has created the directory. A worker gets the cancellation before the cleanup,
so one of the two removes it.

## Cost

None.

## Tests

`ExportDirectoryTest.CancelledClaimLeavesNothing`.
