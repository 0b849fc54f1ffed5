# A rerun that had waited for memory exited with 0 and the old records

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** A sort held a worker's memory for longer than `io_timeout`, while a repeated `import --parity` of 100,000 files was checked. When
the sort ended, the rerun exited with 0, without the corrected file.

**Cause.** The walk reserves memory inside its call on the root's queue. That wait counts against `io_timeout`, so the root is skipped as hung.

**Fix.** The call's deadline is suspended during that wait. Failing only the walk that had waited was rejected: the timeout also fails the
other calls of that root, so a second rerun would still have skipped it.

**Cost.** A waiting walk holds one of the root's eight threads until it gets the memory, or its task is cancelled.

**Test.** `MatchGlobTest.WaitForMemoryDoesNotCountAgainstTheTimeoutOfTheRoot`. A cluster test with 100,000 files and an `io_timeout` of 5 s failed
without the fix and passed with it. It is not in the suite, because such a timeout depends on the machine's load.
