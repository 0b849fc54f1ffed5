# K16: Healthy workers were lost in bulk under a sudden overload

**Found by.** The [independent check of 0.4.1](../independent-check-0.4.1.md), in chaos runs. It was not reproduced as a
defect of the program, and nothing was changed.

Each case ran three times on 0.4.1 during a sort, with three coordinators and TLS. Every sort gave the right output.

| Case | Workers, `failure_timeout` | Workers lost |
| --- | --- | --- |
| All coordinators are paused for 4 s | 8, 2 s | 0 |
| All coordinators and workers are paused for 4 s | 8, 2 s | 0 |
| All of them are moved to one core | 64, 1 s | 0 |
| The tests' proxy process is paused for 4 s | 8, 2 s | 8 |

The last case has the symptom of the chaos runs. That process carries every connection, so its stall is a partition of
the whole network for longer than the timeout, and losing the workers is right. That the proxy had stalled in those runs
remains an inference.
