# A shared import got no new reader after `nodes remove`

**Found by.** An independent tester, which is a model, while checking the fixes of repair and retirement.

**Symptom.** After the removal of a dead worker, `SURVIVES` stayed at 1 until a manual repair.

**Cause.** The condition that triggers a repair did not count readers.

**Fix.** It uses the same rule as the repair. A reader that is merely down keeps its role, and is of use again when it
returns.

**Cost.** One repair job.

**Test.** `test_shared_import_gets_a_reader_for_a_removed_worker` in test_drained_state.py.
