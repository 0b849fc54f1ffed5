# The parity of a load on unequal racks exceeds its reservation

**Found by.** An independent tester of the sort's fixes, which is a model.

**Symptom.** On racks of three and two workers, `put` and `generate` with `--parity --replace` are admitted with 2.7 to 3.0
times their records free on each disk, write all records, and exit with 3 in the encoding. The old dataset stays.

**Cause.** Traced only in part. `add_rack_parity_space` reserves the result of `estimate_parity_bytes`, which assumes that each
worker spreads its records evenly over its accumulators. With 20 MB of records on each worker, the admission passed with 34 MB
left for parity, whereas a successful run stored 40 MB of it on one worker.

**Open.** No fix was tried. A fixed margin would not bound the error on other layouts, and would refuse loads that fit. The
estimate has to follow the segments of the real plan, which is made only after the upload.

**Test.** `test_load_on_unequal_racks_is_refused_or_succeeds`, an expected failure. It is not strict, because the range of
free space depends on the placement.
