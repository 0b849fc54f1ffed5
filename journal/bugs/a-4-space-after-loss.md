# A-4: An admitted sort ran out of space after a loss or a preemption

**Found by.** Independent testers of the sort's core and of jobs, which are models.

**Symptom.** With slightly more free space than it had reserved, a sort failed after one lost worker. A preempted sort
failed because the urgent job had taken its space.

**Cause.** The reservation multiplied a node's share by N / (N - 1). It ignored that fewer nodes need more parity, that
the earlier parity stays until the commit, and that a prescribed partition goes to one survivor. A sort released its
space together with its memory.

**Fix.** The admission reserves the peak of the recovery; see the manual's planning.md. Later rounds reserve only for
their own work, because a margin would make them skip usable disks, and each file system limits only its own part. A
sort keeps its reservation while it is preempted or waits for input. A job that waits for that space neither blocks it
nor preempts it again.

**Cost.** Small clusters need much more free space. Projected for 100 GB per node with parity, and including
[K14](k14-second-loss.md): 742 instead of 253 GB on 5 nodes, 183 instead of 151 GB on 16, 143 instead of 141 GB on
400, and 180 GB on 400 in 8 racks. An urgent job that needs a sort's space waits for that sort.

**Tests.** test_sort_reservations.py, all tests of which fail on 0.4.1.
