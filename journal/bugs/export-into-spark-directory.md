# An export completed a directory in which Spark was writing

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** `export` wrote its files and `_SUCCESS` beside `_temporary`.

**Cause.** It ignored all names that begin with `_` or a dot.

**Fix.** `_temporary` counts as a foreign entry. Other such names stay allowed, because NFS and consumers create them.

**Cost.** None known.

**Test.** `test_directory_of_a_running_spark_job_is_refused` in test_export_checks.py.
