# F-6: Partitions were in no worker's `.local`, or vanished from an open directory

**Found by.** Independent testers of the connectors and of the operator's tools, which are models.

**Symptom.** After `nodes remove`, a fifth of a healthy shared import was in no `.local`, and no read failed. For up to
15 s after a drain, the moved partitions were in none either. And a file that an open `.local/NAME` listed gave `ENOENT`
once it had moved.

**Cause.** A partition belonged to the worker of its first replicas, even if the cluster had forgotten that worker. Each
mount used the placement of its latest lease renewal, so two mounts disagreed. A lookup was filtered by that placement,
not by what the open directory listed.

**Fix.** Opening `.local/NAME` fetches the workers and the placement. `choose_partition_owner` ignores the replicas of
removed workers, and gives a partition without any other replica to a worker by its index. A name resolves as long as an
open handle of its directory lists it.

Having a repair rewrite such manifests was rejected, because the directories would be wrong until it had run.

Two hosts that list before and after a move can still see a partition twice or not at all. No mount can know which
listings belong together; `.manifest.json` lets the consumers detect it.

**Cost.** Opening `.local/NAME`, and a lookup in it without an open handle, take one more request to the leader, or two
with `--worker`. Neither writes to the catalog.

**Tests.** The three of `test_mount_local.py`, which fail on 0.4.1.
