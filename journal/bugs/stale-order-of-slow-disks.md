# A sort could wait for a hung disk, although its input had a second replica

**Found by.** A loop of `test_sorted_history_on_a_hung_disk_is_merged[--replicas=2]`, which timed out in the sample.

**Symptom.** In 16 of 96 runs the sample took more than 10 s instead of 1 to 6 s. One member fetched from the hung disk until that was declared stalled,
after 28 s. The hung disk's own member kept waiting for it. The logic is that of 0.4.1.

**Cause.** Members prefer the replica that comes later in the coordinator's list of slow disks. The rate of a hung disk falls gradually, so it joins the
end of that list, behind disks that are slow but work. The coordinator sent a new list only if its *set* of disks had changed, so the members never
learned that the hung disk had become the slowest. In the test, the working disks count as slow because idle ones still have the rates of an earlier job.

**Fix.** The list is also sent when one of its disks has become slow, by the usual factor of 1.5, compared with one before it.

**Test.** `ReadAdvisorTest.UpdateIsDueWhenHungDiskFallsBelowAnotherSlowDisk` fails on the old code. The integration test is unchanged, and its sample
took at most 6 s in 96 of 96 runs.

**Cost.** A further message to each member for such a change, within the existing limit of one per second.
