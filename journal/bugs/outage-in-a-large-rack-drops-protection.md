# A dataset that was written during an outage in a large rack lost its rack protection

**Found by.** An independent tester of the core, which is a model. It was a regression of
[an earlier fix](down-worker-drops-rack-protection.md).

**Symptom.** On the racks `aabbaaaa`, a `put` while the last four workers were down survived a rack. After their return, its
replacement exited with 0, and no longer did.

**Cause.** `record_rack_balance` always counted the workers that were down, so that their return could not make every
replacement fail. Replacements are refused only beside a rack of over 75%, though.

**Fix.** Balance among the workers that accept data sets `had_balanced_racks` again, unless one rack has over 75% of those that
are not draining.

**Cost.** The replacements of such a dataset have narrow parity groups.

**Still open.** Above 75%, no replacement can survive that rack, so it must either give up the protection or be refused. It
gives it up, because one outage would otherwise stop a nightly merge for good.
`test_dataset_written_during_an_outage_in_a_rack_of_over_75_percent_stays_protected` is an expected failure.

**Test.** `test_dataset_written_during_an_outage_in_a_large_rack_stays_protected`. Both cases fail without the fix.

## Open: a repair gives up the protection of such parity

**Found by.** An independent tester of the fix, which is a model. It is no regression.

**Symptom.** On the racks `aaab` with two workers of `a` down, `put --parity` was `degraded`, and survived a rack. After their
return, the repair made it `healthy`. It then survived any two workers, but no longer a rack.

**Likely cause.** Above 60%, the encoding spreads parity over racks only if the dataset has `keeps_rack_protection`, which a first `put`
there does not set. No fix was tried.

**Test.** The expected failure `test_repair_keeps_the_rack_protection_of_parity_that_was_written_during_an_outage`.
