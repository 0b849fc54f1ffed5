# A drain during a merge failed it

**Found by.** An independent tester of the operator's tools, which is a model. Release 0.4.1 does not have it.

**Symptom.** With racks of three, two and one workers, a drain in the largest during `sort history history --replace` failed the
job after eight attempts, because its output survived no rack.

**Cause.** By the tester's reading, the workers that stayed allowed parity to survive a rack, but the encoding also counted the
draining sender, and so never found such a layout.

**Fix.** It has none of its own. It no longer shows since [a replacement keeps its rack protection](down-worker-drops-rack-protection.md).

**Tests.** `test_merge_outlasts_a_drain_that_lets_parity_survive_a_rack`.
