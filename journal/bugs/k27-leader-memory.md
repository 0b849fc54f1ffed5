# K27: The leader's memory has no limit

**Found by.** It was known from the journal and the manual.

**Symptom.** Up to 512 connections could each build and hold a manifest of tens of megabytes. The leader also keeps 60
MB for each stored night.

**Cause.** Only request bodies were limited.

**Fix.** At most eight manifests, layouts or new leases are built at once, and none while 1 GiB of them is unsent. A
request waits for 5 s, and then gets 503, which clients retry. Renewals do not wait, since their lease could expire.

**Still open.** Health, repair and the deletion of surplus files compare each worker's inventory with all manifests, so
these stay in memory, and a new leader loads them all. No contained change ends that, and none was tried. Keeping old
manifests packed would make each lost or returning worker unpack all of them, which is the minute that a failover takes
now. Avoiding that needs a stored index by worker, and a health that is computed without the parity groups. A fast
failover needs standbys that follow the catalog. `bench/catalog_year_benchmark.py` measures a whole year.

**Cost.** Many readers of a large dataset start in turn.

**Test.** `ResponseBudgetTest` in `response_budget_test.cpp`, and the expected failure in `test_catalog_size.py`.
