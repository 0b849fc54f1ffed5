# A rerun during the cleanup replaced an import by the remaining files

Independent testers, which are models, found it in release 0.4.1 (parts: clients).

**Symptom.** The producer deleted its files while the scheduler repeated `import --parity`. The retry imported what was
left, and exited with 0.

**Cause.** A file that vanished between the glob and its inspection failed the listing as invalid input, which counted
as a change.

**Fix.** The check leaves out a file that cannot be read. The first version tested that before the inspection, and the
new test still hit the gap, so it tests after an error. The rule of [K1](k1-stale-copied-import.md) against fewer
files is a second guard.

**Cost.** That of K1.

**Tests.** `test_copied_import_reruns.py`: `test_reruns_during_the_deletion_of_the_files_keep_the_copy`.
