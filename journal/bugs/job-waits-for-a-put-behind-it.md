# A job that lacked space waited for a put that was queued behind it

**Found by.** The chaos combination `full_disks`, in two CI runs. It is a regression of the
[release of second replicas](second-replicas-take-parity-space.md), and no release has it.

**Symptom.** A merge that did not fit stayed at the head of the queue for 107 s without any event, and so did the jobs behind
it. Without failovers it was refused after 30 s, even if it would have fitted after the put.

**Cause.** The merge waited for a `put --parity` to delete its second replicas. That put had finished its upload, after which only
its publication deletes them, and it waited behind the merge for the memory of its encoding. The timeout of 30 s ended this
deadlock, but it began again with each new leader, which came every 20 s.

**Fix.** Puts that wait to encode take the turn of a job that waits for second replicas. The job then also waits for the deletions
of their publication. The 30 s still count from its first shortage, so a series of puts cannot starve it.

**Failed attempt.** The first failure was blamed on a repair over a slow link, and the test got a faster link.

**Rejected.** Deleting the second replicas after the upload: an encoding that loses a first replica continues from the second,
whose deletion could be under way.

**Cost.** A job that is refused all the same first waits for those encodings.

**Tests.** `test_put_encodes_before_an_earlier_job_that_waits_for_its_second_replicas`. Both of its cases fail without the fix.
