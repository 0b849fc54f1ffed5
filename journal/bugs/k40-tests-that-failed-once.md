# K40: Four tests that failed once

**Found by.** Full runs of the tests, whose logs were not kept. [Hundreds of repetitions](../flaky-tests.md) passed, so
this time the tests were read for their assumptions. No cause can be confirmed without the logs.

| Failure | Possible cause | Evidence |
| --- | --- | --- |
| Chaos runs found a paused process gone | The harness signalled the IDs in `cluster.json` without checking that they still belonged to its processes. With `pid_max` at 32,768, another test could thus kill a process | By reading. The harness now checks the identity |
| `test_target_of_offloaded_output_is_lost` | It slows a worker after it has seen the merge begin, and assumes that the merge has not ended | With that delayed by 3 s, the sort succeeded without the awaited offload. The test now starts over if its fault comes late. Slowing the worker before the submission is a second test, because the target has then finished its own range |
| `test_links_and_uplinks_are_measured_at_start_and_by_calibrate` | It expects every rate after the first measurement, whose steps end after 4 s. A stalled worker is measured again only a minute later | By reading |
| `test_every_number_of_a_job_may_be_extreme` | It gives each job 20 s, and allows no second term of the leader. Its etcd then lay on a disk that all tests shared | By reading |

The last two tests are unchanged.
