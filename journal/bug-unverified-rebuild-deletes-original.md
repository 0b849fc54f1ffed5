# A rebuild from wrong parity deleted the intact originals

**Found by.** A tester of the fixes, which is a model.

**Symptom.** A cluster with wrong parity of 0.4.1 was upgraded, and one worker started late. A repair rebuilt its files
and found the partition corrupt. The worker's correct files were then deleted as surplus.

**Cause.** The rebuilt replicas counted as confirmed, whatever the check of their records had shown.

**Fix.** No surplus file of a dataset with a corrupt partition is deleted. The originals are not listed again, so the
dataset stays unavailable; that part is open.

**Cost.** Such a dataset keeps its surplus files until it is removed.

**Tests.** `test_rebuild_from_wrong_parity_keeps_the_originals`, and the expected failure
`test_originals_replace_the_files_from_wrong_parity`.
