# F-11: Lookups rounded their bounds, and trusted a wrong index of large records

**Found by.** Independent testers of the user's commands and of the leads, which are models.

**Symptom.** With a four-byte float, `--to 16777217` omitted 16777216. With records of 16,000 bytes, a shifted index
gave other records with exit code 0.

**Cause.** The bound was parsed in the field's precision. An index with the key of every record closed both bounds, so
no record was compared.

**Fix.** A number stands for a stored value only if that agrees with it in all of its digits; otherwise it is compared
as a long double. Every bound inside a partition is checked against its neighbouring records.

Comparing every bound exactly was rejected, because `--equals 0.1` would find nothing.

The first version counted trailing zeros as digits, so `1234.5600` missed the value that `1234.56` found. A tester of the
fix showed that, and that the shortest text of some powers of two was missed too.

Ignoring all trailing zeros rounded `33554450` again, as a second tester found. A plain integer is therefore exact.
A third one found that the shortest text as a double, which Python prints, missed the four-byte float 2^-24. It now counts too
(`test_floating_point_value_is_found_by_the_text_that_it_came_from`).

**Cost.** Two small reads for a long range whose bounds the index determines.

**Tests.** `test_floating_point_bound_is_not_rounded` and `test_long_range_is_checked_against_the_records[16000]`, which
fail on 0.4.1.
