# B-8: Deleted copies were listed as replicas again

**Found by.** An independent tester of the leads of earlier checks, which is a model. A tester of the operator's tools
found the opposite case.

**Symptom.** After a cancelled and a successful repair, `ls` counted replicas that did not exist. In the opposite case,
a dataset stayed `unavailable` although a draining worker still had its replaced copies.

**Cause.** Each commit of a repair sent a `publish`, which deletes unlisted files on a disk without the marker, behind
the back of the list of surplus files. Copies that a repair had unlisted were never listed again.

**Fix.** Only the first publication deletes files. A copy that was usable when it was unlisted may be listed again,
unless its deletion has been ordered. Each replica that is listed in this way is confirmed afterwards.

**Cost.** The copies of a cancelled repair keep their space until the readers of earlier placements end.

**Tests.** `test_copies_of_a_cancelled_repair_are_listed_only_if_they_exist` in test_surplus_files.py, and
`test_replaced_copy_is_listed_again_if_its_replacement_is_lost` in test_drained_state.py.
