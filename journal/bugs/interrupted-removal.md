# An interrupted unexport leaves its staging directory

## Found by

A run of the independent check's export load under faults, after the other fixes.

## How it showed

A worker was killed during `unexport`. Its `.attempt-*` directory stayed, and was not empty.

## Cause

The repeated removal searched only for markers, and the marker was gone.

## Fix

The step `remove` also selects a directory without a marker that has a staging directory of this or an earlier attempt.

## Cost

One more listing of each directory without a marker.

## Tests

`test_export_ownership.py`: `test_returning_worker_finishes_a_removal_that_has_left_no_marker`.
