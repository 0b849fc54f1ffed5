# A data file without checksums was never deleted

**Found by.** An independent tester, which is a model, while checking the fixes of repair and retirement.

**Symptom.** `nodes retire` exited with 0, but a file with records stayed on the worker.

**Cause.** At its start, a worker ignored a `.dat` file without a `.crc` file, which a crash during a commit or a
deletion can leave.

**Fix.** The worker reports the file as damaged in all its bytes, so the leader deletes it like any other bad replica.

**Cost.** None.

**Test.** `test_retirement_deletes_a_data_file_without_checksums` in test_drained_state.py.
