# The rerun of a killed `catalog restore` was refused

**Found by.** A lead from a model that read the code. No real process was killed to reproduce it; the test leaves the
same key in etcd.

**Symptom.** For up to `election_timeout`, the command would ask to stop all coordinators although none ran.

**Cause.** The killed process still held the leadership through its lease.

**Fix.** If another restore holds the leadership, the command waits for up to twice `election_timeout`.

**Cost.** A restore beside a running one is refused that much later.

**Test.** `CatalogBackupTest.RestoreWaitsForTheLeaseOfAKilledRestore`.
