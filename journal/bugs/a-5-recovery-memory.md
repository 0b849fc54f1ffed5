# A-5: A later round needed more memory than it had

**Found by.** Independent testers of the sort's core and of recovery, which are models.

**Symptom.** An admitted sort failed with exit code 3 in its recovery round, or when it continued in the memory reserve.

**Cause.** A round with rebuilt input planned additional buffers, whether they fitted or not. A continued partition kept
a stripe size that could exceed the round's whole output memory. The budget of a small sort also omitted the buffers for
rereading and for fetching from replicas.

**Fix.** The additional buffers are left out if they do not fit. A round takes a divisor of a stripe size that is too
large, and the manifest then describes the whole partition with that divisor. The admission checks the memory of the
round without the workers that may be lost. A small sort's budget includes the omitted buffers.

**Cost.** A sort at the very limit of the memory is refused up front. Smaller stripes make the manifest larger.

**Tests.** `test_recovery_round_rebuilds_large_records_in_the_memory_of_the_first` and
`test_partition_of_the_main_pool_is_continued_in_the_reserve` in test_changed_round_settings.py, which fail on 0.4.1.
`ContinuedRoundTest`.
