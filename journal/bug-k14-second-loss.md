# K14: An admitted sort ran out of space after a second loss

**Found by.** An earlier independent check; see independent-check-0.4.1.md.

**Symptom.** On nearly full disks, a sort of input with parity failed after the second lost worker.

**Cause.** The reservation covered one loss, and was released during a preemption.

**Fix.** It covers as many losses as the input survives, including a rack, and is [kept during a
preemption](bug-a-4-space-after-loss.md). After the first round has ended, the margin for further losses is not
reserved, so a repair or a small job can still use it.

**Cost.** See A-4.

**Tests.** `test_parity_is_encoded_again_after_losses[2]` in test_sort_reservations.py, which fails on 0.4.1.
