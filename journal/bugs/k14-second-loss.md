# K14: An admitted sort ran out of space after a second loss

**Found by.** An earlier independent check; see independent-check-0.4.1.md.

**Symptom.** On nearly full disks, a sort of input with parity failed after the second lost worker.

**Cause.** The reservation covered one loss, and was released during a preemption.

**Fix.** It covers as many losses as the input survives, including a rack, and is [kept during a
preemption](a-4-space-after-loss.md). Later rounds and the commit at first replaced it by the space for their own work, so
an upload could take the rest. A sort's reservation now never shrinks.

**Cost.** See A-4.

**Tests.** `test_parity_is_encoded_again_after_losses[2]` and `test_upload_cannot_take_the_space_for_a_second_loss` in
test_sort_reservations.py.
