# K26: A worker exceeded its `memory` setting

**Found by.** Known from the manual and the code.

**Symptom.** In a sort on release 0.4.1, workers of 96 MiB with 32 disks reached 98.5 MiB, and one of 64 MiB with four
disks reached 64.1 MiB.

**Cause.** Each disk has threads and a reserve for lookups, which the allowance for the process did not count. That
allowance also had no margin left.

**Fix.** A worker plans with 1 MiB less for each disk beyond the fourth, and the allowance is 3 MiB larger. A huge group
and very many managed files were not tried.

An independent tester of the core, which is a model, then saw workers of 64 MiB grow to 69 MiB over 960 sorts. The heap
in use stayed near 2 MiB, but a worker had over 60 malloc arenas instead of two. Loading the configuration had begun to
start threads before `M_ARENA_MAX` was set, and glibc fixes its limit once it has more than eight arenas. The setting now
comes first. The peak of a worker of 48 MiB fell from 50.1 to 46.6 MiB with four disks, and from 53.7 to 49.9 MiB with 16.
A sort's buffers cannot shrink further, so a worker refuses a `memory` below 48 MiB plus 0.5 MiB for each disk beyond the
fourth.

An independent tester of the sort's fixes, which is a model, reached 52,520 KiB with 48 MiB by running `get` and `verify`
beside sorts. The smallest arena of 23 MiB leaves the program 25 MiB instead of 29, and the readers fill that arena. Of
51,208 KiB, 21,196 were pages of code, most of them from paths that had run once. A worker with that arena now unmaps its
code four times a second, as every worker does once at its start. The same load then peaked at 41,856 KiB, and at 44,860
KiB with an interval of 1 s (one run of 70 s each). A minimum of 53 MiB would have stopped valid configurations of 0.4.1.

**Cost.** Less memory for records. Workers below 54 MiB take minor page faults for their code.
The smallest workers with many disks need a larger setting.

**Tests.** `test_peak_rss_allows_for_the_number_of_disks`, `test_peak_rss_of_the_smallest_worker_allows_for_readers_beside_sorts`,
`test_threads_of_a_worker_share_two_malloc_arenas` and
`test_memory_that_is_too_little_for_the_disks_is_refused` in test_resource_limits.py.
