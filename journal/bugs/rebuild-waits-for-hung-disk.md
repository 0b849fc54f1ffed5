# A rebuild waits for one hung disk although another has recovered

**Found by.** An independent tester of the fixes to sorts, which is a model.

**Symptom.** One worker is dead, and two disks hang. One of them recovers, which suffices for the rebuild of the input, but the
sort waits for the other until `io_timeout`.

**Cause.** `PieceRebuild::wait_or_replace_column` never replaces a suspect column.

**Open.** Two attempts failed. Both gave up such a read after a timeout that doubled. The first then repeated the urgent
reads of the stalled columns, and the second alternated between the stalled and the late ones. The first passed the tester's
scenario once, but neither passed the test below. An abandoned read of a hung disk keeps its buffer, which probably exhausts
the few buffers of a rebuild. Neither was kept.

**Test.** The expected failure `test_rebuild_continues_with_either_of_two_hung_disks_that_recovers`.
