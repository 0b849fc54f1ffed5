# K25: The correction of a low uplink rate was lost at a failover

**Found by.** The benchmark of [an ordinary night](ordinary-night.md). It is fixed in part.

**Symptom.** An uplink of 12 MB/s was measured at 0.4 MB/s. A sort's traffic raised the rate, and a restart of the leader
returned it to 0.4 MB/s, so the next sort was planned wrongly again.

**Cause.** Only the leader knew the correction, and a new leader takes the rates from the workers.

**Fix.** Once a rate has risen by more than half, the leader passes it to the rack's workers, with the task that also
stores a measurement.

**Still open.** The round that is running keeps its plan, and with several faults the forecast can be a third too low.
Both cost time only. Neither was reproduced again or changed.

**Cost.** One task for each worker and large correction.

**Test.** `test_sort_corrects_the_uplink_rate_for_later_plans` ends with a failover, where it fails on 0.4.1.
