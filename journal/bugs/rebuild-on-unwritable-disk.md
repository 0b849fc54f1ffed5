# Rebuilds always chose the disk that refused them

**Found by.** An independent tester of the core, which is a model.

**Symptom.** One of 12 disks had free bytes but no inodes. Every repair, and `sort --partition-like`, failed.

**Cause.** A failed copy made the next plan avoid its worker only where another was as good, and the failing disk had
the least data.

**Fix.** A repair and the step before a commit remember the target disks of failed copies, and use them last.

**Cost.** A passing error can move a file into its own parity group, which is then encoded again.

**Tests.** `test_rebuild_avoids_a_disk_that_refuses_files_in_spite_of_free_bytes` in test_repair_progress.py.
