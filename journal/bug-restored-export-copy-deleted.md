# A returning worker deletes a restored copy of an export (open)

## Found by

Independent testing by a model, of the fix for [D-1](bug-d-1-deferred-cleanup.md).

## How it showed

A user copied `night` to `backup` on every machine, ran `unexport night` while one worker process was stopped, and moved
the copies back. That worker deleted its part when it returned.

## Cause

A copy has the marker of its original, and so its export ID and part ID.

## Fix

None was tried. No job has inspected the stopped worker's directory, so only an identity that was stored at the export,
and that a copy lacks, could distinguish the two.

## Tests

`test_export_ownership.py`: `test_returning_worker_keeps_a_restored_copy_in_its_own_root`, an expected failure.
