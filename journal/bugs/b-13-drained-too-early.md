# B-13: A worker was `drained` although it was still needed

**Found by.** Independent testers of the leads of earlier checks and of the operator's tools, which are models.

**Symptom.** A drained worker had an only copy on an unmounted disk, a key index, or imported files that a `get` was
reading. `nodes retire` also exited with 0 for a worker that had just crashed, and for one whose read-only disk kept its
copies.

**Cause.** Only usable replicas of data files, and the surplus files of connected workers, held a worker back. One
acknowledgement also hid later commands for the same dataset.

**Fix.** Any listed replica or key index holds a worker back, usable or not, and so does a reader with an earlier
placement of an import. Only a connected worker is drained. A repair repeats a lost index task, and unlists an index
that it cannot move. `nodes retire` exits with 3 if a disk has failed or is read-only. `nodes remove` needs `--force`
for a holder of an unavailable dataset.

**Cost.** No inventory lists imported files, so a reader with an earlier placement of an import delays the retirement of
any worker. Scripts that retire a worker with a failed disk must accept exit code 3.

**Tests.** test_drained_state.py.
