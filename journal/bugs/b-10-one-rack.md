# B-10: Both replicas stayed in one rack

**Found by.** An independent tester of storage, which is a model. A tester of the operator's tools found the variants
with a slow and a full disk.

**Symptom.** After `nodes retire`, an outage of a rack, a copy from a worker with slow disks, or a small `put` beside a
full disk, a dataset did not survive a rack. `repair` exited with 0 and changed nothing.

**Cause.** A copy avoided the rack of its source, and that of an arbitrary worker if the source accepted no data.
Nothing checked the racks of existing replicas.

**Fix.** A copy avoids the rack of the replicas that stay. A second rack is part of `ReplicationTarget`, so the step
before a commit and a repair add it, and a repair fails without it. A returning copy that adds a rack is never deleted.
That last rule ignores the limit of 60%, which the first returning worker of a rack would otherwise miss.

Files that have only imported replicas are exempt, or a mirrored import in one rack would be copied unasked.

**Cost.** After an upgrade, an automatic repair copies each file whose replicas lie in one rack.

**Tests.** The tests with racks in test_replica_spread.py.
