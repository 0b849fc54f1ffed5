# K11: `verify --input` cannot tell which record `--unique` has kept

**Found by.** Known from unique-keys.md.

**Symptom.** `verify OUTPUT --input INPUT` succeeds if OUTPUT was sorted with `--unique first` from the same records in
another order, and so has kept other records.

**Cause.** It compares tallies, which do not depend on the order of the records.

**Fix.** None was tried. Finding the first record of each key takes a sort of the input. Sorting it again and comparing
the two outputs' checksums does that.

**Tests.** test_verify_unique_choice.py, an expected failure.
