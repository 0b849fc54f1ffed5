# One changed digit in leader.json failed all jobs

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** After one bit of `leader_revision` had flipped on one disk, the worker's restart made the leader renew the catalog. That failed the running sort, and revoked all tokens.

**Cause.** The file had no checksum, and the worker reports the maximum over its disks. The leader took that for the evidence of an etcd snapshot.

**Fix.** The file has a CRC-32, and one that does not match is ignored like a malformed one. Files of earlier releases have none, and are accepted until their first rewrite.

**Test.** `test_corrupt_leader_file_revokes_no_token` in test_lost_catalog.py.
