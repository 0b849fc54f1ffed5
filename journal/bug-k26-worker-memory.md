# K26: A worker exceeded its `memory` setting

**Found by.** Known from the manual and the code.

**Symptom.** In a sort on release 0.4.1, workers of 96 MiB with 32 disks reached 98.5 MiB, and one of 64 MiB with four
disks reached 64.1 MiB.

**Cause.** Each disk has threads and a reserve for lookups, which the allowance for the process did not count. That
allowance also had no margin left.

**Fix.** A worker plans with 1 MiB less for each disk beyond the fourth, and the allowance is 3 MiB larger. Still open:
the arena has a minimum size, so a worker with less than about 56 MiB to plan with exceeds its limit. A huge group and
very many managed files were not tried.

**Cost.** That much less memory for records.

**Tests.** `test_peak_rss_allows_for_the_number_of_disks` in test_resource_limits.py. Its case with 48 MiB is an expected
failure.
