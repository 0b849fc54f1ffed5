# `unexport --older-than` left a deep export, and exited with 0

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** `unexport . --older-than` succeeded, but an export 41 directories deep remained.

**Cause.** The search stopped at 32 levels without an error, while `export` accepts any depth.

**Fix.** The search has no limit of its own. It follows no symbolic link, so `PATH_MAX` bounds it.

**Cost.** A foreign tree below an export root whose paths exceed `PATH_MAX` fails the command, as an unreadable directory does.

**Test.** `test_removal_by_age_finds_an_export_at_any_depth` in test_export_removal.py.

**Open regression.** An independent tester, which is a model, found that a foreign path beyond `PATH_MAX` now fails the command, and
that the search took 81 MiB at 1,000 levels and 242 MiB at 1,950. No fix was tried. The fix stays, because a silent omission is worse.
`test_removal_by_age_ignores_a_foreign_path_beyond_path_max` and
`test_removal_by_age_searches_a_deep_tree_within_the_memory_limit` are expected failures.
