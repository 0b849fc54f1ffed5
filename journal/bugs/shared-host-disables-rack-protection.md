# A host with several workers turned off rack protection

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** In eight equal racks, of which one consisted of a single host with three workers, no parity survived a
rack, and `repair` exited with 0.

**Cause.** Each rack is divided into two halves of whole failure domains. If any half was too large for wide rings,
racks were ignored in the whole cluster.

**Fix.** The halves are used whenever no rack has more than an eighth of the workers, as the manual says.

**Cost.** The workers of a large half can share a column, which takes more parity.

**Tests.** `test_parity_survives_a_rack_although_the_workers_of_one_share_a_host` in test_racks.py, which fails on
0.4.1.
