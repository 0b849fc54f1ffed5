# A rerun that has waited for memory exits with 0 and the old records

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** A sort held a worker's memory for longer than `io_timeout`, while a repeated `import --parity` of 100,000 files was checked. When
the sort ended, the rerun exited with 0, without the corrected file.

**Cause.** The walk reserves memory inside its call on the root's queue. That wait counts against `io_timeout`, so the root is skipped as hung.

**Open.** No fix was tried. The client must still be waiting when the memory returns. With the defaults it gives up at about the time of that timeout,
now that the [unlimited wait](bug-slow-check-fails-every-rerun.md) is undone, so only a window of seconds remains. A `retry_timeout` above
`io_timeout` widens it. A fix would have to suspend the call's deadline during the wait.

**Test.** `test_correction_is_noticed_by_a_rerun_that_has_waited_for_memory` in test_copied_import_reruns.py is an expected failure.
