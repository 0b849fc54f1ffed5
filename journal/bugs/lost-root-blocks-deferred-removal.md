# One holder with a lost root blocked a missed `unexport --older-than`

**Found by.** An independent tester of the jobs, which is a model. Release 0.4.1 does not have it.

**Symptom.** Two exports had the holders 0, 1, 3 and 1, 2, 3. Worker 3 missed their removal, and worker 1 then lost its root. Worker 3
kept both parts, and a new `export` into either directory was refused.

**Cause.** The ledger asked one holder of each export whether it was [restored](restored-export-copy-deleted.md), and chose them all
by one retry count. Each count chose worker 1 for one of the exports, and each failure discarded the other answers.

**Fix.** The ledger asks all live reference workers in turn, and retries only if all those of one export have failed. As before, every
deletion follows a complete answer of one holder. If no holder has run its own cleanup, no worker answers for another.

An independent tester of that fix, which is a model, restored the export while the second holder's root hung. The first holder's answer was then
`io_timeout` old, and the part was deleted. After a failed inspection, the ledger now asks the others again.

**Cost.** About three inspections for each deferred removal instead of one. A hung root on any of these workers delays it by `io_timeout`.
A part that one of them has kept in doubt counts as a restore, so the returning worker keeps its part too.

**Test.** `test_missed_removal_asks_the_other_holders_of_each_export_if_one_has_lost_its_root` and
`test_restore_during_the_inspection_of_a_hung_holder_keeps_the_missed_part` in test_export_restores.py.
