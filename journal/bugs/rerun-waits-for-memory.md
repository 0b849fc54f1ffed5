# A repeated import of many files exits with 5 while a sort runs

An independent tester, which is a model, found it in release 0.4.1 (part: clients). It is open.

**Symptom.** With 20,000 files on a worker of 96 MiB, a rerun of the nightly script cannot attach to its running sort.

**Cause.** Beyond 4 MiB, a listing takes its memory from the main pool, which the sort holds.

**Attempt.** A timeout for listings ended the wait, but [reported corrected input as
unchanged](k1-stale-copied-import.md), and was removed. A fix needs a listing that computes the fingerprints during
the walk, and keeps no paths.

**Test.** `test_import_of_many_files_is_confirmed_while_a_sort_runs` in `test_copied_import_reruns.py`, as an expected
failure.
