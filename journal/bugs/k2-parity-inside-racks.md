# K2: Confirmed output did not survive a rack

**Found by.** Known from the manual, and then shown by an independent tester, which is a model.

**Symptom.** Behind slow uplinks, a sort succeeded with its parity inside the racks. The loss of a rack before the
background repair lost the output, and under `--replace` the old dataset was gone too.

**Cause.** It was a deliberate trade for time.

**Fix.** Parity stays inside the racks only if there are too few for it to survive one. Restricting the fix to
replacements was rejected, because output under a new name is confirmed data too.

**Cost.** Projected by the model for 40 TB on 400 machines in ten racks: 11m 30s instead of 7m 04s with uplinks of 100
Gb/s, 8m 39s instead of 6m 17s with 133 Gb/s, and 6m 06s instead of 5m 53s with 200 Gb/s. The background encoding that
followed is saved.

**Tests.** `test_output_behind_slow_uplinks_survives_a_rack_when_the_sort_succeeds` in test_racks.py, which fails on
0.4.1.
