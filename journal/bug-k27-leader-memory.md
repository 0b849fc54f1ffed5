# K27: The leader's memory has no limit

**Found by.** It was known from the journal and the manual.

**Symptom.** Up to 512 connections could each build and hold a manifest of tens of megabytes. The leader also keeps 60
MB for each stored night.

**Cause.** Only request bodies were limited.

**Fix.** At most eight manifests, layouts or new leases are built at once, and none while 1 GiB of them is unsent. A
request waits for 5 s, and then gets 503, which clients retry. Renewals do not wait, since their lease could expire.

**Still open.** Health, repair and the deletion of surplus files compare each worker's inventory with all manifests, so
these stay in memory, and a new leader loads them all. Changing that means a new index and stored format, and was not
tried. `bench/catalog_year_benchmark.py` shows it, but needs 22 GB.

**Cost.** Many readers of a large dataset start in turn.

**Test.** `ResponseBudgetTest` in `response_budget_test.cpp`.
