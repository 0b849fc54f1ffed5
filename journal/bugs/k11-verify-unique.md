# K11: `verify --input` cannot tell which record `--unique` has kept

**Found by.** Known from unique-keys.md.

**Symptom.** `verify OUTPUT --input INPUT` succeeds if OUTPUT was sorted with `--unique first` from the same records in
another order, and so has kept other records.

**Cause.** It compares tallies, which do not depend on the order of the records.

**Fix.** A sort proves its choice for one order of its input, and has a hash of that order. If it drops records, the
manifest now stores that hash. `verify --input` reads the inputs with their ordinals, and compares it.

Finding the first record of each key independently would take a second sort, and was rejected. Outputs of earlier releases
have no hash, and get the event `order_not_checked`. The hash rests on the CRC-32 of each record, like the tally.

An independent tester of the connectors, which is a model, found that this failed a correct output of `sort raw sorted` and
`sort sorted unique --unique first` against `raw`. Each sort now stores the hash of its input, and up to seven that a single
input with the same key has stored. A stable sort keeps the order of each key's records, so any common hash is a proof.

**Cost.** Such a `verify` reads all of its inputs. It still fails for an order that happens to give the same output, or that
differs by sorts of only some of several inputs.

**Tests.** test_verify_unique_choice.py.
