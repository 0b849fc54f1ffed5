# A queued export undid a later export or unexport

Independent testers, which are models, found it in release 0.4.1 (parts: clients).

**Symptom.** An export that waited for a sort put the old records back after a later export of its directory had exited
with 0. An `unexport` could overtake it too.

**Cause.** Only running export jobs excluded others.

**Fix.** Jobs whose directories may overlap run in the order of submission, and the earlier inherits the priority of the
later. Two relative paths that meet only through a symbolic link are not recognized.

**Cost.** An export with an absolute directory also waits for earlier ones with any relative directory, and the other
way round.

**Tests.** `test_name_order.py`: `test_export_does_not_undo_a_later_export`,
`test_unexport_waits_only_for_an_earlier_export_of_its_directory`.
