# An import checked the mounts of the wrong roots

**Found by.** An independent tester of the connectors, which is a model.

**Symptom.** An import omitted an unmounted root behind a symbolic link, and failed for one that its pattern could not match.

**Cause.** The worker chose the roots to check by the text of the pattern.

**Fix.** It checks the roots that the walk has entered. A mount point below a root is [still not checked](d-7-import-omits-files.md#cost).

**Cost.** One path resolution for each directory of the walk.

**Test.** `test_unmounted_root_fails_only_a_pattern_that_enters_it` in test_unusable_import_roots.py.
