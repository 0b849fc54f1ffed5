# `nodes retire` lowers the protection of a mirrored import

**Found by.** An independent tester, which is a model, while checking the fixes of repair and retirement.

**Symptom.** An `import --mirrored` without `--replicas` goes from `SURVIVES` 1 to 0, with exit code 0.

**Cause.** Its replica count is 1, which the remaining mirror satisfies.

**Fix.** None was tried; the bug is open. With `--replicas 2`, the import keeps its protection.

**Test.** `test_retirement_keeps_the_protection_of_a_default_mirrored_import` in test_drained_state.py is an expected
failure.
