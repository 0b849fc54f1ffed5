# Two stalled disks beside a lost worker failed a sort

**Found by.** A lead of an independent tester, which is a model: a round had restarted 28 times in 30 s.

**Symptom.** With one worker down and two disks at 10 kB/s, a sort failed after 64 restarts within 30 s.

**Cause.** Urgent reads fail on a stalled disk, so that a rebuild takes another column. Here no other was left.

**Fix.** If the rebuilt file has no live replica, such a column is read again as a last resort, and that read waits.

**Cost.** If the disk hangs for good, that rebuild fails only after `io_timeout`.

**Test.** test_rebuild_from_stalled_disks.py.
