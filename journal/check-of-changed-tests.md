# A check of the tests that changed since 195f55d9

The question for each modified or deleted test was whether it is as strict as before, and for each new one whether it can fail by chance.
All runs had an `-O1` build and load averages of 60 to 170 on 32 cores, so they say little about an idle machine.

## Strictness

| Change | Finding | Action |
| --- | --- | --- |
| Encoding can overlap the merge | Two assertions that nothing is encoded again knew only `parity_encoded` | They exclude `encoding_overlapped` too |
| Offloading is tested at 250 instead of 100 kB/s | The old test passed 7 of 7 runs, but below an eighth of the others' rate the worker may leave instead | A second test has 100 kB/s, and checks the protection after either reaction |
| The timeline and the breakdown have three replicas | The old breakdown test fails: with two replicas and no memory reserve, one loss makes a long sort wait for a repair. That is documented, but no integration test had it | `test_input_repair_wait.py`, with and without a failover during the wait |
| The two-hop tests are gone | Merge groups lacked a worker that resumes after its timeout, and the route in `plan` and `--dry-run` | Both are tested again |
| The simulation ignores a holder's budget beside a repair | It did so for any repair | Only for that of a sort's input |
| Limits of two mount tests: 8 instead of 1.5 s, and 30 instead of 10 s | Both were expected failures. The first limit is below one wait of 10 s, and the second test has twice the readers | None |
| The short chaos runs no longer require `two_hop_exchange` | The profile `merge_groups` requires `buckets_lost` | None |
| `harness/attempts.py` | A failed assertion or teardown is final. Module fixtures are not renewed | None |

## Chance

`test_sort_reads_a_stalled_disk_instead_of_waiting_for_a_hung_one` needed 5, 2, 2 and 3 attempts in four runs. At that rate ten passes in a row
are rare, but the rate depends on the machine. Its expected failure is lenient again, as it was before. Nine other newly strict ones failed at their first attempt.

Four new tests assert shares or placements, which follow measured rates. Each passed 6 of 6 runs.

## A wrong guess

My first test of the wait failed 5 of 12 runs, and I blamed `repair_delay`. With 1 s it failed 3 of 12. The disks had been throttled a thousandfold
after their calibration, and the repair was triggered only once the second round had run for 5 to 18 s. With `calibrate` it passed 16 of 16.
So a sort whose forecast is far too short at the loss starts its next round without the repair.
