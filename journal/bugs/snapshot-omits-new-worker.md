# An import omits a worker that is newer than a restored etcd snapshot

## Found by

Independent testing by a model, of the fix for [B-5](b-5-etcd-snapshot.md).

## How it showed

A worker joined after an etcd snapshot, and was down when the snapshot was restored. No job had ended in between. An
`import` exited with 0 and had 1,000 of 2,000 records.

## Cause

A new worker does not advance the catalog's version. The leader therefore does not recognize the snapshot, and does not
adopt the names that the other workers have stored.

## Fix

The commit of a new worker advances the version. The other workers get it with the list of names, and store both
together. The first version sent nothing if a worker was removed and registered again within one tick, because the list
was then unchanged. The test failed once for that reason.

## Cost

One more key in that commit. Such a snapshot now has all effects of a restored backup.

## Tests

`test_snapshot_membership.py`: `test_import_needs_newer_worker`, whose case without a later job fails without the fix.
