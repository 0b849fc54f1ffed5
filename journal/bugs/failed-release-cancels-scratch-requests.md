# A disk that failed during a merge could end the round of every worker

**Found by.** A CI run, in `test_worker_whose_runs_are_on_a_bad_disk_gives_up_only_its_range[io_error]`.

**Symptom.** The worker left the round with "operation cancelled", instead of giving up only its range. The round was truncated,
so the other workers lost their spilled runs too. The output was correct. That test's steps showed it in 8 of 60 runs.

**Cause.** `ScratchSpace` cancelled its requests with the stop token of the thread that punches holes. An error of that thread
therefore cancelled the reads and writes of all disks. A merge that waited for a healthy disk got `CancelledError` before it had seen the
`DiskFailedError`. In 0.4.1 this needed a real error of `fallocate`. Since d0e53312, every call on a failed disk fails.

**Fix.** The requests have their own stop source, which only the destructor uses. The error of a release is reported by the next one.
No other thread group lends its token to work whose error could precede its own, apart from `RangeBuilder::discard_records`, whose
thread throws only if it is cancelled.

**Test.** `ScratchSpaceTest.FailedReleaseCancelsNoRequestOfAnotherDisk` fails on the old code with the same message. The integration
test is unchanged, and its steps passed 60 of 60 runs.

**Cost.** None: no request and no format changes.
