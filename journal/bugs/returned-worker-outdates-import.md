# The old files of a returned worker replaced an import

Independent testers, which are models, found it in release 0.4.1 (parts: operator).

**Symptom.** A dead worker's files were delivered elsewhere, and the night succeeded. After its return, a rerun failed,
or without an expected count replaced the dataset by that worker's old files.

**Cause.** Every file on a worker that the import had not listed counted as new.

**Fix.** Such a worker's files count only if one is newer than the job. Without an expected count, nothing proves that
the import was complete, so `import --parity` then keeps the dataset and exits with 3, and a plain import is outdated.

**Cost.** The comparison of a ctime with the job's time relies on the clocks of two machines.

**Tests.** `test_copied_import_reruns.py`: the two `test_old_files_of_a_returned_worker_*`.
