# Two runs of one rollback destroyed the export that they restored

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** A worker was paused beyond `failure_timeout` while it restored the old export of a cancelled
`export --replace`. Afterwards 620 of 3,000 files remained under the old `_SUCCESS`, and the backup was gone.

**Cause.** The ledger repeats a revocation under the same attempt, while the call of the lost task runs on. Both had the
same staging directory, so neither fenced the other. One deleted the restored files, and the other the backup.

**Fix.** A worker process runs one revocation for each staging directory at a time. A second one reports a skipped
directory, and the ledger repeats it. A staging name for each task was rejected, because each revocation would then have
to remove the claims of all workers that share the directory.

**Cost.** A revocation that hangs delays its repetition.

**Test.** `ExportReplacementTest.RevocationThatIsRepeatedWhileItRunsRestoresTheOldExport`.
