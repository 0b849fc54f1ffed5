# A-2: A merge committed a history without rack protection after a rack had rebooted

**Found by.** An independent tester of recovery, which is a model.

**Symptom.** A rack rebooted during `sort history feed history --replace`. The merge succeeded with all workers up, but
the loss of a rack before the next repair made the only generation unreadable.

**Cause.** Only the round's members decided whether parity crossed the racks. The step before the commit ignored racks.

**Fix.** That step encodes every unit that does not survive a rack, if the live workers allow it. A replacement fails if
the old dataset survives a rack and the output does not, unless the cluster has too few racks for the requested kind of
protection. Other output without it has the event `rack_protection_missing`. A rack that is still down at the commit is
not waited for.

The first version also failed a replacement if only the workers that are down would have allowed rack protection. A
tester showed that one dead worker of 17 then failed every merge, so only the live workers count.

**Cost.** After such a reboot, the job reads its output once more and sends it through the uplinks, as the repair did
afterwards.

**Tests.** `test_history_survives_a_rack_although_racks_have_rebooted_during_its_merge` in test_racks.py, which fails on
0.4.1. With one rack left, its replacement has no narrow groups, and must be encoded before the commit.
