# K24: Two holders of only copies that cannot reach each other fail the sort

**Found by.** The manual states it as a limit. It is open.

**Symptom.** With one copy of the input, and the link between two of four workers cut, each round evicts one of the two.
The sort fails after `max_round_count` rounds, names that worker, and publishes nothing.

**Cause.** Both must be members, and every two members exchange end markers, even if neither has records for the other.

**Options.** None was built.

| Option | Obstacle |
| --- | --- |
| Make both members scan-only | The exchange would still wait for their markers. Omitting a pair changes the rule by which a receiver knows that it has all records |
| The two-hop exchange, with the two in different groups | It needs a topology that avoids given pairs, and parity and replicas still travel directly |
| Copy one holder's input to a third worker first | That needs space which the admission has not reserved |

No option is a contained change. Both holders must send to every range, so neither may own one. The other workers would
then store all output, which the admission has not reserved, and the exchange would need a set of exempt pairs in its
rule for completeness. A mistake there loses records, whereas this failure is explicit and loses nothing.

With two workers no route exists at all. Input with replicas or parity is not affected.

**Test.** `test_sort_succeeds_although_two_holders_of_only_copies_cannot_reach_each_other` is an expected failure.
