# B-14: Intact replicas stayed marked as bad

**Found by.** Independent testers of storage and of the leads of earlier checks, which are models.

**Symptom.** An intact dataset was `unavailable` after disks had hung during a scrub, or had changed their order during
a job.

**Cause.** A scrub applied its failures when its slowest task ended, after the inventory that would have cleared them.
Jobs repeated their tasks with old disk indexes. No repair looked at a marked replica again.

**Fix.** A worker finds a managed file by its ID on any disk, which covers all jobs, `get` and the mount at once.
Confirmations stay strict about the disk. The failures of a scrub mark nothing; the confirmation after it does. Every
repair reads the marked replicas, and clears the marks of intact ones (`replicas_found_intact`).

Wrong parity has valid checksums and would be cleared too, so such a file leaves the manifest instead.

An independent tester of the operator's tools later found that imported files were left out: one transient `EIO` made an
import `unavailable` until its worker restarted. A repair now also reads an imported file with a recorded bad sector
(`test_repair_clears_the_mark_of_an_imported_file_whose_bad_sector_has_recovered`).

**Cost.** A repair reads each damaged replica once before it replaces it.

**Tests.** `test_disks_are_reordered_while_a_job_reads_them` in test_moved_disks.py,
`test_disk_that_returns_during_a_scrub_is_not_taken_for_bad` in test_repair_progress.py, and
`test_repair_clears_the_mark_of_a_replica_that_reads_correctly_again` in test_known_damage.py.
