# K15: After a healthy worker's eviction, a faulty one failed every round

**Found by.** The [independent check of 0.3.0](../independent-check-0.3.0.md), with one worker isolated and another
corrupting frames. It blamed the counting of failed rebuilds.

**Symptom.** On 0.4.1, with parity on five or six workers and one of them isolated:

| Further fault | Result |
| --- | --- |
| Worker 0 corrupts frames to random peers | It was evicted, and the sort succeeded, 4 of 4 |
| It corrupts one link, and after the first eviction all links for 75 s | The healthy end was evicted once and worker 0 13 times, 2 of 2. With a fault that lasts, the sort fails |
| A second worker dies, and worker 0 corrupts all links for 25 s | 30 and 39 rebuilds failed. Both sorts succeeded after the corruption had ended |

**Cause.** One broken link does not show which end is at fault, so the healthy end can be evicted. It then counted as
unreliable as the faulty worker. Parity could not replace both beside the lost one, so both were members of every round.

**Fix.** If parity cannot replace all unreliable holders, the planner replaces those that have left repeatedly, and
trusts the others.

The test then still failed in 3 of 5 runs, at the commit. The faulty worker had finished some output before its eviction,
and could not send it to get parity. The [eviction at the commit](a-3-isolated-worker.md) exempted workers that had been evicted
already, in order to end. It now exempts only those whose output it has had sorted again.

A failed rebuild still counts against the rebuilder. It took three faults to cause one, and only failures beyond the
median count, so a source that fails all rebuilders disqualifies few. If only the rebuilder cannot reach the source,
the count is what moves the work elsewhere.

**Cost.** The planner computes the protection of each input a second time.

**Test.** `test_corrupting_worker_is_left_out_after_a_loss_and_the_eviction_of_a_healthy_peer` fails on 0.4.1. With
both fixes it passed 24 of 24 runs, 11 of them with a fifth round for that output.
