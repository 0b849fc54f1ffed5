# A repeated `import --parity` exited with 0 although its listing had failed

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 exits with 2.

**Symptom.** After a correction, the nightly rerun kept the old records and exited with 0 if that worker had no free descriptor, or if
the correction was a symbolic link to itself.

**Cause.** The [check](k1-stale-copied-import.md) skips a root that is missing or hangs, and took every I/O error of the walk for that.

**Fix.** An error is excused only if the root itself cannot be listed, or its disk has failed or is unmounted. A lack of descriptors, threads
or memory is never excused. Any other error fails the check as transient, so the client repeats it. That outlasts a directory that is being
deleted, without a list of harmless error numbers. A cycle of links is invalid input, like a dangling link.

An independent tester of that fix, which is a model, shut down one of two volumes below a root. Every rerun then exited with 5, or, if the volume was
a worker's disk, its error still ended the walk and hid a correction on the other. The walk now continues past an error of the device, such as `EIO`,
and that directory counts as a failed disk. A correction within it stays unnoticed, because a rerun must not depend on a failed volume.

**Cost.** One more listing of a root after an error. Any other lasting error in a directory that the pattern enters gives 5 after `retry_timeout`.

That tester also found that a root which the worker may search but not read excused every error. It now counts as usable
(`test_error_below_a_root_without_read_permission_fails_a_rerun`).

**Test.** `test_rerun_does_not_confirm_a_root_whose_listing_has_failed` in test_copied_import_reruns.py, and
`test_failed_volume_below_a_root_neither_fails_a_rerun_nor_hides_a_correction` in test_unusable_import_roots.py, whose case `0` is an expected failure.
