# D-5: An unreadable directory or an unmounted disk hides exports

## Found by

Independent testing by models: connectors, guards and operator.

## How it showed

With `lost+found` in an export root, or its disk unmounted, `nodes retire` and `unexport` exited with 0 and left the
files.

## Cause

The search gave up a whole root at its first error, and the callers took the empty result for complete.

## Fix

The search passes over a private `lost+found`, and continues after any other error, which it reports. A drain counts
what it cannot read as an export. `unexport` removes what it can, and exits with 1.

## Cost

A worker with an export root on a dead disk is not retired until that root is taken out of its configuration. `unexport
--older-than` exits with 1 as long as a directory below its argument is unreadable.

## Tests

`test_export_roots.py`: the tests with `hides_no` in their names.

## A rerun with a count

An independent tester of these fixes, which is a model, found two regressions. A rerun with a count failed for an unrelated
unreadable directory while any worker was down, and succeeded although such a directory hid a changed mirror. The check had
counted the listed files of all workers together. Now each worker with an unreadable directory must list its own copied
files, and no file may be gone. The tests are `test_rerun_with_a_count_ignores_an_unrelated_directory_while_a_worker_is_down`
and `test_rerun_fails_if_an_unreadable_directory_hides_a_mirror`. Without a count, or once files are deleted, the rerun
still fails, because the directory may hide a new delivery.
