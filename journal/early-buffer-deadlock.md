# A deadlock through unused read buffers

## The fault

While a member samples, its disks read ahead into *early buffers*, which take the memory that its merge will later need for output. In release
0.3.0 the scanner allocated them all at its start, and a reader freed the unused ones when it next asked for a buffer after the ranges had arrived. A
worker with almost no input has no such reader. Its merge therefore could not start until its scan had ended.

Without a fault that only cost time: the worker spilled its range. But when another worker restarted, the round was truncated, no further
step opened, and the scan never ended. The job hung until the no-progress timeout, ten minutes later.

## The fix

| Option | Verdict |
| --- | --- |
| End the scan at a truncation | Done anyway, for the new recovery rule. Alone, it leaves the merge that cannot start |
| Free the buffers when the ranges arrive | Works, but a second place has to remember it, and a reader that has just taken one may still use it for a late step |
| Allocate each one together with taking its read | Chosen. An idle early buffer cannot exist |

## Why the simulation missed it

It counted each disk's buffers, and gave the merge its memory for nothing. Each simulated member now has a real arena of a few pages, divided
as the planner divides it, and its scanner uses the product's `ChunkBuffers`. A merge that starts while its memory is not free is a violation.
With the old allocation put back into `ChunkBuffers`, 11 of the first 20 seeds of the rereading route fail.

`test_worker_without_input_merges_during_the_second_reads_and_survives_a_restart` hangs on 0.3.0 after `round_truncated`.
