# The return of a worker makes the others exceed their `memory`

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** A worker returned after a repair of 2,000 datasets. The peak RSS of the others rose from 25 to over 70 MiB, with
`memory` = 64 MiB.

**Cause.** Before it deletes surplus files, the leader has the holders confirm the listed replicas. It started the tasks for all
datasets at once, and each takes a thread outside of any budget.

**Fix.** At most 128 datasets are confirmed at a time. The next ones start at the next tick. At first each tick began at the lowest
dataset ID, and a tester of the fix showed that the failing confirmations of one worker then held all slots for good. It now continues where the limit was reached.

**Cost.** The surplus files of about 500 datasets are deleted per second. If 128 confirmations wait for a hung disk, those of other
datasets wait too, until `io_timeout`.

**Test.** `DatasetLifecycleTest.SurplusFilesOfManyDatasetsAreConfirmedInBatches` and `FailingConfirmationsDelayNoOtherDataset`.
