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

**Test.** `test_dataset_written_during_an_outage_in_a_large_rack_stays_protected`. Its cases fail without the fix.

A rack of over 75%, and the repair of such parity, still lost the protection until [the thresholds were removed](../known-issues-and-strict-failures.md#rack-protection-beside-a-large-rack).
