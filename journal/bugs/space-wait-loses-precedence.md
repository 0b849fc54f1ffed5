# A job that waits for space loses its precedence

**Found by.** A tester of the fixes, which is a model.

**Symptom.** Later jobs of lower priority overtook a sort that waited for an upload. They took its space, or its
deadline did not preempt them. Release 0.4.1 refused such a sort at once.

**Cause.** The fix of A-7 let later jobs pass without regard to the awaited space. A job with the counter `space_wait`
never preempted, and that counter is never cleared.

**Fix.** A job keeps the requirement that it has failed to reserve. A later job that needs a budget starts only if it
fits beside that requirement, unless it is a repair. The waiting job preempts as soon as the requirement fits.

**Cost.** On nearly full disks, small jobs wait behind a large one until the upload ends. `put` and `import` do not
queue, so they can take the space of any queued job, as in release 0.4.1.

**Tests.** `SpaceWaitTest`, and `test_urgent_sort_keeps_its_precedence_while_it_waits_for_space`.
