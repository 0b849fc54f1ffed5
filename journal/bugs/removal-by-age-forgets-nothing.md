# `unexport . --older-than` did not forget an export that was gone

**Found by.** An independent tester of the exports, which is a model.

**Symptom.** After a consumer had deleted an export, or after a cancelled removal, `unexport . --older-than 0s` succeeded, but `nodes remove`
of a dead holder was still refused for that export.

**Cause.** `is_selected_by` looked for the prefix `.` in the recorded directory, since the normal form of `./` has no slash.

**Fix.** `.` selects every record of that age. As for any other directory, a record is dropped only if one of its holders is live, and no
live worker has the export. The branch for `./` in `is_removed_by` never matches either, and must not: it would forget an export that only a
down worker has.

**Cost.** One more search of all roots while an old export is recorded but not found.

**Tests.** `test_removal_by_age_forgets_a_deleted_export` and `test_removal_by_age_does_not_forget_an_export_that_only_a_down_worker_has` in
test_export_removal.py.
