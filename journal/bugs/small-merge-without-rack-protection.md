# A small merge committed a history without rack protection

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** Without any fault, the loss of a rack directly after a small merge made the only generation of a history
unreadable.

**Cause.** The few members of a small sort could not spread parity over racks, and the step before the commit ignored
racks.

**Fix.** That of [A-2](a-2-rack-reboot.md).

**Cost.** Such a sort encodes its output twice.

**Tests.** test_small_sort_racks.py, whose case with parity fails on 0.4.1.
