# A repair forgot the mirrors below a missing root

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** A repair ran while two import roots were missing. After their return, a mirrored or shared import had
`SURVIVES` 0 in place of 2.

**Cause.** The repair kept an unusable imported replica only if its worker was down.

**Fix.** It also keeps it as long as no managed replica has replaced it.

**Cost.** A mirror that was deleted or changed stays listed, and is checked again.

**Test.** `test_repair_keeps_a_mirror_whose_directory_is_missing_for_a_while` in test_surplus_files.py.
