# C-3: a waiting job read an older generation

Independent testers, which are models, found it in release 0.4.1 (parts: history, jobs).

**Symptom.** A merge behind a cancelled import added the previous night's feed again. A sort behind two merges lacked
the first if the history was removed meanwhile.

**Cause.** A job looked its inputs up only when their last writer had ended, and ignored how it had ended.

**Fix.** Each publication advances the pending inputs of later jobs. A job stores the outcome of the last writer of each
input, and is refused unless that has succeeded. An in-place merge behind another is exempt. Readers also wait for a put
of files, or one whose stream has ended. Waiting for an open stream was rejected: in `(sort X Y; get Y -) | put X -`,
the sort and the put would wait for each other.

An independent check of this fix, by a model, showed that a load with `--partition-like` of its own output counted as a
merge. Only a sort that reads the output's records does.

**Cost.** An export or sort behind a failed writer exits with 3. A put of files whose client was killed delays the
readers of its name until it times out, and they are then refused. The chaos checker had taken every refused export for
a violation, and accepts this refusal only if the named job wrote that name and did not succeed.

**Tests.** `test_name_order.py`: `test_merge_behind_a_failed_load_is_refused_but_not_the_next_merge`,
`test_merge_reads_the_feed_of_an_unfinished_put`, `test_load_that_keeps_the_partition_bounds_is_no_merge`.
