# K23: A rebuilder was not told that a fetch was abandoned

**Found by.** The journal: [the check of 0.4.1](../independent-check-0.4.1.md) read it in the code. Its directed runs did not show it.

**Symptom.** By the code, a row with two hung columns held a rebuilder's thread and buffers until `io_timeout`.

**Cause.** A server did not learn of a cancelled call.

**Fix.** A caller that cancels a call already closes its connection, once its other calls there have ended. Each call has a
stop token for that, and the rebuilder obeys it. It needs no new message, and costs nothing.

**Not changed.** After all disks of a sort slow down together, a hung one counts as stalled 20 to 35 s late. That
[postponement](../stalled-disks.md#many-disks-at-once) is deliberate and bounded, and its absence cost a whole round.

**Test.** `RpcTest.ServerLearnsThatTheCallerHasCancelledItsOnlyCall`. No test shows the effect on a sort, since no run has.
