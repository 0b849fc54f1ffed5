# The coordinator at 1,000 workers

## Problem

Each member of a round needs the list of all members and of all ranges, so one round sends 1,000 x 2 messages of 40 to
50 KB. The coordinator has 256 MiB, and its time before the exchange leaves every disk idle.

## Choices

- Task messages are not stored for a resend. They are built again from the round's plan, and sent one by one.
- Faults are collected until the next tick (0.25 s), so the workers of one lost machine cost one commit and one update.
- A heartbeat updates per-phase counts, and never walks the members.
- Worker records are committed on ticks, so that 1,000 registrations are a few transactions.
- A fault-free sort commits four times: submission, ranges, results and publication. The start of a job is not committed,
  because a new leader restarts any job that has no committed ranges.

## Measurements

`coordinator_test --gtest_filter='*Scale*'`: the real state machine with replies from the test, 1,000 workers, 64,000
input files with two replicas, 2 million sample quantiles. Single runs on a busy machine. The time and the memory include
the test's own replies and catalog, but no network queues.

| Version | Seconds for the whole sort, 2e10 records |
| --- | --- |
| One message object per member | 5.1 and 5.2 |
| One object reused for all members | 2.0 under the profiler; later 1.3 and 1.6 |

The guess was that splitter selection would dominate. The profile showed `malloc` and `free` instead: copying the two lists
made two million small messages. After the change, splitter selection is the largest part, at about half of the sort.

| Records | Messages | Largest | Input manifest | Output manifest | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 2e10, stripes of 1 MB | 6,000 | 51 KB | 3.1 MB | 2.2 MB | 143 MiB |
| 4e12, stripes of 62.5 MB | 6,000 | 51 KB | 3.2 MB | 6.6 MB | 156 MiB |

Manifests are kept parsed, so several datasets of 64,000 files each would exceed 256 MiB. That was not addressed.
