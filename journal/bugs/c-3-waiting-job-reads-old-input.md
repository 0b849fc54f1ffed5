# C-3: a waiting job read an older generation

Independent testers, which are models, found it in release 0.4.1 (parts: history, jobs).

**Symptom.** A merge behind a cancelled import added the previous night's feed again. A sort behind two merges lacked
the first if the history was removed meanwhile.

**Cause.** A job looked its inputs up only when their last writer had ended, and ignored how it had ended.

**Fix.** Each publication advances the pending inputs of later jobs. A job stores the outcome of the last writer of each
input, and is refused unless that has succeeded. An in-place merge behind another is exempt. Readers also wait for a put.

The first version did not wait for an open stream, and so still read an old feed. Its reason was that in
`(sort X Y; get Y -) | put X -`, the sort and the put wait for each other. The coordinator cannot tell that from a slow
producer, so a reader waits, and is refused once the stream has needed no new file for `no_progress_timeout`. Refusing
it at once would fail `producer | put X - & sort X Y`. A sort that also replaces the name still does not wait: only one
of the two can publish, and the other exits with 3.

An independent check of this fix, by a model, showed that a load with `--partition-like` of its own output counted as a
merge. Only a sort that reads the output's records does.

**Cost.** A pipeline whose job reads the name that its `put` writes exits with 3 after 10 minutes.
An export or sort behind a failed writer exits with 3. A put of files whose client was killed delays the
readers of its name until it times out, and they are then refused. The chaos checker had taken every refused export for
a violation, and accepts this refusal only if the named job wrote that name and did not succeed.

**Tests.** `test_name_order.py`: `test_merge_behind_a_failed_load_is_refused_but_not_the_next_merge`,
`test_merge_reads_the_feed_of_an_unfinished_put`, `test_load_that_keeps_the_partition_bounds_is_no_merge`,
`test_merge_reads_the_feed_of_a_put_with_an_open_stream`, `test_reader_of_a_cancelled_stream_is_refused`,
`test_reader_is_refused_if_the_producer_of_the_stream_waits_for_it`.
