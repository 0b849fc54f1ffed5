# E-2: One huge commit or import exhausted the memory of every leader

**Found by.** Independent testers of the guards and of the jobs, which are models.

**Symptom.** A `put` with parity that committed 2^48 records, or `import --parity` of a sparse file of 28 PB, made each
leader in turn run out of memory.

**Cause.** The plan of the parity has an entry for each unit, and was made before anything had checked the size. The job
was already in the catalog.

**Fix.** An import reserves the space of its data before it plans parity. A commit of more than 64 GiB is first
confirmed by the workers, who compare the sizes of its files. Both happen when the job runs, so a catalog that already
has such a job recovers.

A bound by the disks' capacity was rejected for commits: by the measured 0.55 GB for 2^40 records, a claim of some
petabytes would still take tens of gigabytes. Confirming every commit first was tried. It adds a round trip to each
small put and to each preemption of one.

**Cost.** One more round of confirmations for a put with parity above 64 GiB.

**Tests.** `test_commit_of_a_huge_file_fails_only_its_put` and `test_import_of_a_huge_sparse_file_is_refused` in
test_leader_survival.py fail on 0.4.1. `generate` was checked too, and was not affected.
