# F-12: A reused thread ID read a replaced generation, and `layout` misplaced a last record

**Found by.** Independent testers of the leads and of the connectors, which are models.

**Symptom.** A thread read one entry of an open directory, and exited. After `--replace`, a new process with the same ID
read the old generation by its path. Separately, by `layout`, a last line without a terminator ended with the first byte
of the trailer.

**Cause.** A listing in progress knew only the ID of its thread. The layout omitted what pipesort's own readers add.

**Fix.** A listing also records the thread's start time from `/proc`. A thread that `/proc` hides resolves every path
anew. An age limit was rejected, because a slow listing would then mix generations. A location in the layout has
`missing_terminator`.

**Cost.** One read of `/proc` for each `readdir`, and for each lookup of a dataset's name.

**Tests.** `test_thread_with_the_id_of_an_unfinished_listing_gets_the_current_generation` and
`test_layout_has_the_terminator_that_a_last_line_lacks`, which fail on 0.4.1.
