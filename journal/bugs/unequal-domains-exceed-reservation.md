# A sort ran out of space on failure domains of unequal size

**Found by.** An independent tester of the core, which is a model.

**Symptom.** With five workers in one domain and one in another, an admitted sort with two replicas filled the single
worker's disks without any fault.

**Cause.** Every worker reserved the same space, although the small domain stores a copy of everything.

**Fix.** Each worker's reservation grows with the replicas that the placement gives it. A loss that makes the domains
more unequal is covered only by the common margin.

**Cost.** Such sorts are refused up front.

**Tests.** `test_small_failure_domain_needs_space_for_the_replicas_of_a_large_one` in test_sort_reservations.py, which
fails on 0.4.1.
