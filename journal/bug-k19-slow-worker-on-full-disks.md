# K19: A slow worker could not be left out on nearly full disks

**Found by.** An earlier independent check; see independent-check-0.4.0.md.

**Symptom.** A sort with just its reservation free waited for a worker with a slow link.

**Cause.** Leaving the worker out required room for yet another loss, which the admission had not reserved.

**Fix.** An admitted sort needs room only for the round without that worker. Late in a round the worker can still have
to stay, because the round's unfinished files count as used space.

**Cost.** The slow worker takes the place of one of the losses for which the sort has room.

**Tests.** `SlowMemberTest.ReservationSufficesToLeaveAWorkerOut`, in the simulation, whose scenario asserted the
opposite before.
