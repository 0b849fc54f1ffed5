# K25: The correction of a low uplink rate was lost at a failover

**Found by.** The benchmark of [an ordinary night](../ordinary-night.md).

**Symptom.** An uplink of 12 MB/s was measured at 0.4 MB/s. A sort's traffic raised the rate, and a restart of the leader
returned it to 0.4 MB/s, so the next sort was planned wrongly again.

**Cause.** Only the leader knew the correction, and a new leader takes the rates from the workers.

**Fix.** Once a rate has risen by more than half, the leader passes it to the rack's workers, with the task that also
stores a measurement.

**Not reproduced.** The running round keeps its plan, but no delay from that could be shown. With an emulated uplink that
was measured 30 times too low, a sort in memory on 12 workers took 10.6 s, as it did with the right rate. One that spilled
on 6 workers took 36.2 s instead of 35.4 s. Each was run once. The original delay came from a slow link that the low rate
hid, which `test_low_uplink_measurement_does_not_hide_a_slow_link` covers. A new plan would discard the round's runs.
The forecast with several faults was not examined.

**Cost.** One task for each worker and large correction.

**Test.** `test_sort_corrects_the_uplink_rate_for_later_plans` ends with a failover, where it fails on 0.4.1.
