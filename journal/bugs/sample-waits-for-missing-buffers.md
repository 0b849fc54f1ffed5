# A sort deadlocked in its sample

**Found by.** An independent tester of the core, which is a model. The second cause was found by reading the other waits
of the sample.

**Symptom.** With one disk at a third of its calibrated rate, a sort that started right after a cancelled one, or a
recovery round, stayed in its sample until `no_progress_timeout`, and failed. 0.4.1 passed the tester's scripts, but has
the same wait; which change exposed it is unknown.

**Cause.** The sampler accepts the rate of a slow disk once the disk has filled all its chunk buffers, and compared the
reads with the planned number of buffers. An early buffer is skipped if the arena has no room for it, so the disk never
reached that number, and no buffer is freed before the ranges arrive.

Also, the early buffers could take the part of the run store's memory for which the sample waits. A scan of 113,702
combinations of hardware and round showed that for 778, the worst with little memory and many members. That hang was not
observed on a cluster.

**Fix.** The sampler waits until all reader threads of the disk are blocked on a buffer, whoever else uses the arena. The
early buffers are limited to the memory that the sample leaves.

**Cost.** With fewer buffers, a disk's rate is judged from fewer reads, and less is read ahead during the sample.

**Tests.** `SamplerTest` and `SampleMemoryTest` in sampler_test.cpp.
