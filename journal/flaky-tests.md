# Tests that failed once

## Problem

Each full run of the integration tests failed in one to three different tests, and one CI run failed on the chaos test. A run
on a machine with a load average of 100 reproduced three failures, with logs. Rerunning had never shown a cause.

## Causes

| Symptom | Cause | Evidence | Fix |
| --- | --- | --- | --- |
| Chaos: "none of worker_count=5 workers is up", with one faulty worker | The test's proxies. Each new connection searched `/proc` for its initiator in a thread of its own. The threads competed for Python's interpreter lock with each other and with the workload. Workers reconnected after 1 s, which added more threads | All workers kept logging for the 14 s in which no connection opened, and a pause of at most 4 s lasted 10.5 s. 60 connections to idle workers took 1.25 s, and 2.41 s beside one busy thread | The proxies are one process with one thread: 0.11 s and 0.18 s |
| `test_data_larger_than_memory`: one range was 1.32 x the mean | All tests share one real disk. The first reads of three equal workers gave 39, 25 and 21 MB/s, and the planner rightly gave them unequal ranges | `capacity_measured` in the logs | Clusters with their own faults or rates lie on tmpfs |
| `test_planner_rereads_instead_of_spilling`: nothing was reread | The same: disks emulated at 50 MB/s were measured at 22 | The same | The same |
| `test_every_group_loses_a_relay_and_the_leader_restarts`: no adoption | The same: at 22 to 35 MB/s "going on should take 4 s, and a new round 3 s" | The event `round_abandoned` | The same |

My first guess for the chaos failure was a stall of the whole machine. The workers' logs ruled that out. The proxies also explain
the 20-worker run of 0.2.0 that lost its heartbeats.

tmpfs does not enforce the alignment of `O_DIRECT`. The clusters that a module shares, `make demo` and the unit tests therefore
stay on the real file system.

## What the durations showed

- `cluster throttle` did not speed up a request in flight. A request sized for 1 GB/s that started at 50 kB/s held two export
  tests for 55 and 59 s after the throttle was lifted. The emulated disk now applies a new rate to the rest of a long request.
- `test_client_that_attaches_to_a_job_with_an_outdated_input_runs_it_again` took 114 s, and did not test its title: its `put`
  waited for the slow disk, so the job had ended before the client attached. It now asserts that the job runs, and takes 2 s.
- A worker that was paused reports that as its delay, so its next pause is detected after 20 s instead of 2 s. That is the
  limit of the overload extension, and I left it.
- The four chaos profiles were neighbours in the test order, and so queued in one process at the end. They now start first.

| Step, at a load average of 60 to 100 | Before | After |
| --- | --- | --- |
| 582 integration tests, 16 processes | 655 s, 3 failed | 268 s, none failed |
| Longest unit test process, optimized | 55 s each for two property tests in one program | One process for each test and seed |

## Found by running each unit test alone under ThreadSanitizer

- `ChannelTest` hung once. If the server's transport was destroyed before it had seen the client's close, it closed the
  connection after stopping its loop, and the channel's destructor waited for that loop. `run_and_wait` now runs at once on a
  stopped loop.
- Two HTTP tests reported races on static variables of cpp-httplib, which an earlier test of the same process used to initialize.
  `called_from_lib` did not cover the templates that the library shares with the program, so the fixture sends a first request.

## Found on two cores and under AddressSanitizer

- The 582 integration tests took 61 minutes on two cores, and one failed. No write had reached its faulty disk, because the
  other disk had measured faster. That disk is now slowed.
- A failover test never saw the phase `exchange`. To find its siblings, a temporary plugin stopped each of 108 tests at its first
  wait for a job's status, and measured how long the condition held. Five failover tests had 0.7 to 0.8 s, since the sample had
  read most of their 2 MB per worker. They now have six times the input at six times the rate, and 2.9 s. All others have 2 s or more.

## A port that another test took

`power_loss_test` aborted after 7 s in one CI run, whose log was cut before the cause. Twelve loops of its recovery tests aborted twice
in 300 runs, both times at the start of the second test, which is at about 7 s: `cannot listen on api_address`. The test had asked
the kernel for a free port, closed it, and started the coordinator on it later. The probe socket now stays bound, with
`SO_REUSEADDR`. Of 20,000 later binds to port 0, 1,724 got one of 200 released ports, and none got one of 200 that stayed bound.
Local clusters never had this race, since each has a loopback address of its own.

## Not reproduced

`test_target_of_offloaded_output_is_lost` and, under ThreadSanitizer, `test_every_number_of_a_job_may_be_extreme` each failed once
before the changes above, and their logs were not kept. On 24 clusters at once they then passed 24 and 12 times. The shared real disk is
a likely cause of both, but that is not confirmed.

## The whole suite on two cores

All 1,019 unit tests passed on two cores that other work shared, in 376 s, and 748 of 749 integration tests in 73 minutes. The one
failure expected the planner to choose two hops for 64 workers. They had measured their links of 1.8 MB/s together at start, most of them
at 0.24 to 0.66 MB/s. The test now stores a calibration, and passes on one core too.

Three runs of the integration tests, eight of the unit tests and three of both under each sanitizer, at load averages of 30 to 250, had
no failure. In a further run, whose program was being relinked, two chaos profiles found a paused process gone. The cause is not known. `pause`
had accepted a process that had already exited, and restarted processes had shared pytest's process group; both are corrected.

## 0.4.0

| Symptom | Cause | Evidence | Fix |
| --- | --- | --- | --- |
| `test_corrupt_frame_is_never_sorted`: exact output, but no recovery round, in 2 of 40 runs under load | The link also carries fetches from replicas, and a failed fetch is retried within the round | In both runs the proxy corrupted a read of 65,536 bytes less than 0.1 s after the receiver had connected to the sender, and the receiver then connected again. That the read was a fetch is inferred from this | The test corrupts the link repeatedly until a recovery round starts. 24 of 24 runs passed |
| `test_two_faulty_domains_lose_nothing_and_repair_restores_full_protection`, with two corrupt domains: no `input_rebuilt` | Workers report corrupt files with their next heartbeat. The sort was planned before that, so its members found the corruption themselves and reported `bad_replica` | `corruption_found` came 7 ms after `job_submitted` | The test waits until the dataset is degraded before it sorts. 24 of 24 runs passed |
| `test_target_of_offloaded_output_is_lost` with two replicas: no `recovery_round` | A target that has finished its own range costs only copies of replicas, so the assertion was wrong | The log was not kept | The test expects a lost member or copied replicas. 48 of 48 runs passed, half of them with one replica |

Two wrong guesses for the corrupt frame were that it hit the measurement of the links, which had ended a second earlier, and that
the proxy took a restarted worker for a client.

These failures still have no known cause:

| Test | Runs under load, all of which passed |
| --- | --- |
| `test_links_and_uplinks_are_measured_at_start_and_by_calibrate`, which failed once without a log | 24 |
| `test_target_of_offloaded_output_is_lost`, as it failed before 0.3.0 | The 48 above |
| `test_every_number_of_a_job_may_be_extreme` under ThreadSanitizer | 12 |
| The chaos profiles that found a paused process gone | Not repeated in a loop |

The first runs of 0.4.0 under the sanitizers found no race and no memory error. They cover the 1,195 unit tests and the 92
integration tests that are marked `core`; up to 0.3.0 they covered all integration tests. UBSan reported an index of about 10^14 in
`(use.*kResources[index].get_seconds)()`, inside a loop from 0 to 8. The report came from GCC 12's instrumentation, and
disappeared when the element was first bound to a reference.

## 0.4.1: the directed loss of output deleted a key index

The chaos profile `slow_network` once lacked the event `finished_ranges_lost`. The fault `lost_output` deleted the first new `.dat`
files that it saw on the faulty worker. A key index has that suffix too, and can appear before the data file. Its loss costs a
`task_retried` at the commit, but no range. Random faults usually supplied the missing event, which hid the defect.

| The directed fault alone | Sorts with `finished_ranges_lost` |
| --- | --- |
| Deleting the first new files, `slow_network` | 6 of 16 |
| Deleting only files above 20 kB, `slow_network` | 40 of 40 |
| The same, the three other profiles with this fault | 24 of 24 |

In `slow_network` the index has 616 bytes and the range 600 kB. The fault still polls: it must delete the file before the throttled
peers have written theirs, which takes them about a second. The first guess, that the slow peers were evicted and the round
truncated, was wrong.

The logs of that failure were lost, because a chaos cluster ends before the test's assertions, and only live clusters were copied to
`build/failed-tests`. The saved logs and `history.json` are now copied too.

## 0.4.1: repetitions under contention

Seven loops of tests and three busy loops shared three cores for about an hour, with the program of 63dadce.

| Test | Runs | Failures |
| --- | --- | --- |
| `test_links_and_uplinks_are_measured_at_start_and_by_calibrate` | 547 | 0 |
| `test_target_of_offloaded_output_is_lost` | 148 with each replica count | 0 |
| `test_every_number_of_a_job_may_be_extreme` | 96 optimized, 144 under ThreadSanitizer | 0 |
| The chaos profiles `slow_network` and `small_workers` | 4 each | 1, and no paused process was gone |

So the four old failures still have no known cause. The chaos failure was a different one: two exports were refused with "none of
worker_count=5 workers is up". For more than 4 s no worker could connect to either coordinator, while all of them kept logging, and the
leader kept accepting jobs. The injected network faults concerned only two workers. A stall of the one proxy process, which carries
all those connections, would explain this, but that is not confirmed.

## 0.4.1: five tests that 0.4.0 had made weaker

| Test | Why it had changed | Now |
| --- | --- | --- |
| `test_worker_is_lost_while_chunks_are_fetched` | A lost owner never reports `bytes_fetched` | Before the kill, the owner must have scanned more than twice the bytes that its disks have read. One run had 12.8 MB against 1.1 MB |
| `RepeatedShortDelaysAreNoSlowdown`, 2 s instead of 4 s | The time until a slowdown is reported fell from 5 s to the shared `kRateWindowSeconds` of 3 s, so a delay of 4 s is a slowdown by design | The change was right. A new test checks both sides of the boundary: ten delays of 3 s at half the rate are not reported, and one of 4 s is |
| `UplinksCarryParityUnlessItStaysInsideTheRacks`, 1.25 instead of 1.18 | The model now expects 90% of an uplink's rate | The bound of 1.18 is asserted again, for uplinks whose 90% equal the old rate |
| `test_two_faulty_domains_lose_nothing_and_repair_restores_full_protection` waits for the report of corruption | Only a sort that is planned after the report has `input_rebuilt` | The wait was right. A new test covers the other order, in which the sort is the first to read two corrupt domains |
| `large_sorts`, a hang timeout of 300 s instead of 120 s | The timeout includes the time in the queue, and a sort and a scrub ahead of a job take two minutes together | Restored, see below |

## 0.4.1: an independent reading of those changes

| Change | As strict as before? | Action |
| --- | --- | --- |
| The directed loss of output deletes only data files | For ranges, stricter. But its defect had been the only test of a key index that is lost before the commit | `test_index_that_is_lost_before_the_commit_costs_no_range_and_is_repaired` |
| `kill_workers_and_wait` in 13 files | Yes, except in `test_parity_reads.py`, which had required all workers to be down at once, within one timeout | The shared function does so |
| The fetch test | Yes, but a further `status` command delayed the kill | The assertion uses the status that triggers the kill |
| Short delays | The new boundary test halves the rate, while the old test had a fifth | A fifth of the rate for 3 s, instead of 2 s, is not reported either |
| The uplink bound of 1.18, and the sort of unreported corruption | Yes | None |
| Saved logs, the order of the CI stages, and the benchmarks' rates | No check changed. CTest's two filters together list each test of `coordinator_test` and `plan_test` once | None |

The limit of 120 s is back in `large_sorts`. The checker applies it to the duration of a command minus the time for which its job
was queued, which the job's status reports. The 300 s remain as the client's timeout, and so bound starvation. Two gaps remain,
both within those 300 s: `nodes retire` does not report the queue time of its repair, and a repeated command is credited with the queue time of its earlier attempts.
One run with seed 7 and four faults passed. Of its 574 commands the longest took 77.5 s, and the longest without the queue was a repair with 60.5 s.

## 0.4.1: an import test that depended on a race

`test_slow_disk_is_read_once_and_its_share_is_written_elsewhere` failed in the first whole run of the checks, for the slow disk without input:
the job had no event `output_offloaded`. With 16 loops at once beside the sanitizer tests, 7 of 32 runs failed.

I guessed that contention had lowered the rate of the healthy disk. A trace of each decision showed otherwise. The copy had only one file for each disk, and a file that has
been started never moves. So the test passed only if a write of parity happened to reveal the slow disk before that file's first buffer. It never exercised what its comment claimed,
that the write of a first file moves the later ones.

That case now has three files for each disk, and write buffers that are smaller than one file. Its assertions are unchanged, so the disk may keep one file of three, where it could keep
none of one. All 48 runs under the same load passed. In 14 of them the disk was not yet known to be slow at the first buffer. By the second file it had been slow for at least 88% of the time, against a threshold of 50%.

## 0.4.1: a range that was too small to abandon

`test_merged_output_is_kept[groups]` failed in the second whole run: the sort succeeded without the expected further round. With two heavy groups, the faulty worker had an eighth of the
records instead of a quarter. A trace showed 0.4 to 4.4 MB of runs on its disks, and a disk at 100 kB/s is abandoned only for more than about 1.4 MB. So waiting can be the right decision, and the test assumed that it never is.

| Variant | Failures, with the fault delayed by up to 1 s |
| --- | --- |
| Unchanged | 2 of 4 |
| Disks of 3 MB/s instead of 8, on my wrong guess that only the delay of the injection mattered | 3 of 12 |
| 100 groups of equal size, so that the worker has a whole range. The delay was 0 or 0.7 s | 0 of 24 |

The last variant is kept, with unchanged assertions. Its cut also falls inside a group of 16,000 records, where that worker's groups had about two.

The log showed something else, which is left alone. The test's disks go from 1 GB/s to 8 MB/s together, and the [detector of correlated slowdowns](stalled-disks.md) then postpones all stalls, by calculation for 23 s. The slow disk was declared stalled after about that time.

An independent review confirmed the cause: with the old records, the faulty worker received 200,154 records instead of about 400,000. It then repeated the tests, 12 at a time.
Without a delay, all 88 runs passed: 8 of each of the 8 cases of `test_slow_runs.py` and the 3 of `test_idle_disks_*`. With a delay before the fault:

| Case of `test_merged_output_is_kept` | Failures, delay of 0 to 0.7 s | Failures, delay of 1 s | Unread runs on the slow disk when it was abandoned |
| --- | --- | --- | --- |
| `groups`, old records | not run | 6 of 6 | never abandoned |
| `groups` | 0 of 6 | 0 of 2 | 6.0 to 9.1 MB |
| `parity` | 0 of 6 | 0 of 2 | 5.9 to 9.6 MB |
| `last` | 0 of 6 | 0 of 2 | 5.2 to 9.9 MB |
| `first` | 0 of 6 | 2 of 8 | 1.5 to 8.6 MB |

So `first` has the same defect if the fault is about 1 s late: the sort succeeds in one round, and the wait for `recovery_round` times out. Its worker has a whole range, but the upper half is
one heavy key, which yields one output record. The case is unchanged, because it failed only with the added delay, and without that key it would no longer cover a cut inside a divided key.

## 0.4.1: second reads that ended before the fault

`test_second_reads_of_a_disk_that_fails_in_the_merge_are_fetched` failed once under AddressSanitizer, beside about 20 other tests: the sort was correct, but fetched nothing.
The test lowered the disks' rate in the middle of the first pass, which left it one second to do so. In the log, the merge had already run at the full rate for over 3 s.

Delaying each `cluster throttle` by 0.4 or 1 s did not reproduce that in 12 runs, because the first slow worker paces the others. Delaying all of them by 5 s failed 4 of 4 runs.
The test now lowers the rate before it submits the sort, and has the same fault and assertions. It passed 16 of 16 runs, and 4 of 4 with the fault delayed by 5 s.
A second reading found it as strict. Without the fault, all four cases fail as they should.

## 0.5.0: tests under perturbed timing

One test that failed by chance cost a whole CI run, so the tests that are new since 0.4.1 were read, and run with temporary perturbations:
delays of up to 2 s before each command, polling without a pause, delays of up to 0.1 s in the servers' system calls and thread starts, and late heartbeats.

| Symptom | Cause | Evidence | Fix |
| --- | --- | --- | --- |
| `test_staged_files_do_not_return_after_a_power_loss` found no staged file | `wait_for_tasks`, which about 50 tests use, waited for a task's log line and then for the absence of a thread named `task`. The worker logs before that thread exists | With delayed thread starts, it returned early in 9 of 25 exports | It also waits until no thread of the worker is runnable: 0 of 25 |
| `test_replacement_waits_for_the_space_that_a_put_has_reserved_in_one_rack`: the replacement was refused, once in two whole runs and in both delayed cases | The put's files take their space when they are created, however slow the disks are. The test passed only if it cancelled the put before the next heartbeat | `available_bytes=0`, once 0.18 s after `space_wait` | A proxy holds the put before its first allocation, as in `test_sort_reservations.py`. 6 of 6 delayed runs passed |
| Any wait that polls with `Path.glob()` could end in `FileNotFoundError` | Python 3.11 does not skip a directory that a worker deletes during the search | Found by reading. 4 of 150 removals of a dataset when polling without a pause, and 0 of 150 at the usual interval | `conftest.py` treats such a directory as empty: 0 of 150 |
| The tests of `test_thread_limits.py` could fail in `chown -R` | It covered the directories of running processes, which rename temporary files | Found by reading, and not reproduced | It covers only the stopped worker and the credentials |

## 0.5.0: sorts under faults with perturbed timing

A temporary plugin delayed each fault by 1 s, by 2 s or by a random time, polled without a pause, or stopped random processes for up to 0.3 s.
The load average was 100 to 200.

| Test | Cause | Fix |
| --- | --- | --- |
| `test_sorted_history_on_a_hung_disk_is_merged[--replicas=2]` | [A bug in the coordinator](bugs/stale-order-of-slow-disks.md) | There |
| `test_merged_output_is_kept` with parity | [The fault could hit most of the output](bugs/k39-late-fault-in-a-merge-test.md) | There |
| `test_merge_on_nearly_full_disks_survives_a_loss[0.6]` failed with a delay of 1 s | It wrote its disks' rate to files that no worker reads, so the whole sort took about 1 s | The disks are throttled until the kill, so that the merge would take 12 s |
| `test_worker_whose_runs_are_on_a_bad_disk_gives_up_only_its_range`, found by reading | The other workers' output could trigger the fault before the faulty worker's merge had begun | It waits for that worker's output |

Three tests pass with a delay of 1 s, fail with one of 2 s, and are unchanged: `test_unfinished_output_of_a_lost_round_does_not_fill_the_disks`,
`test_prescribed_partitions_are_continued_by_their_workers` and `test_worker_without_input_merges_during_the_second_reads_and_survives_a_restart`.
Of 110,000 `status` and `cluster throttle` commands, only three took more than 1 s, all while the machine was out of memory.

About 1,200 tests from the files that have changed since 0.4.1 ran at least once with delayed commands and once with delayed system calls. The 820 unit tests
outside the coordinator, the planner, the record layer and the power-loss tests passed with delayed threads and locks. One window remains: `test_get_fails_over_in_mid_stream` failed once
with up to 1.5 s between its first byte and its kill, which are adjacent statements. The throttled worker needs about 2 s for its records. The test is unchanged.

## 0.5.0: two set-ups that failed in a whole run

| Test | Cause | Fix |
| --- | --- | --- |
| `test_target_of_a_finished_copy_reorders_its_disks_before_the_commit` | The repair gave worker 1 no copy. It avoids slow disks, so the likely cause is a calibration under load | The set-up starts over, before the fault, unless both workers get a copy |
| `test_rebuild_avoids_a_disk_that_refuses_files_in_spite_of_free_bytes` | The remount with `nr_inodes` failed. The likely cause is that the worker created the marker `published` after the inodes had been counted | The test first waits for the markers |

Their assertions are unchanged, and each case then passed 30 of 30 runs.

## The memory of a refused request

`test_refused_body_costs_little_memory` failed once in CI, with a growth of 251 MiB against its limit of 200. A refused body of 63 MiB was parsed into
a million `Replica` messages, about 125 MB by calculation, before the limit on elements stopped it. That left little margin, and the test failed if the previous request's messages
lay in another of the eight malloc arenas, which had kept their memory. The parser now checks a request in a first pass that keeps only the last element of each list.
The growth is 62 MiB, which is the body.
