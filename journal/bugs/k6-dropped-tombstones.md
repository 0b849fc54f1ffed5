# K6: A returning disk kept the files of old deleted datasets

**Found by.** A reading of the code.

**Symptom.** A disk that had missed more than 10,000 deletions kept the files of the earlier ones for good.

**Cause.** Only a tombstone deletes a dataset, and the catalog dropped the oldest ones. Keeping them while a worker was
down did not cover a failed disk, or a worker that had been removed.

**Fix.** No tombstone is dropped. Those beyond 10,000 move into batches of 1,000 dataset IDs. Keeping them only while a
disk has failed was rejected, because the leader knows nothing of a disk that has left its worker's configuration.

**Cost.** Each deleted dataset takes 8 bytes in the catalog, and a map entry in the leader, for good. Beyond 10,000, a
deletion rewrites a value of up to 8 kB.

**Tests.** `TombstoneTest`, in the simulation.
