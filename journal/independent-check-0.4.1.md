# Independent check of 0.4.1

The check covered the changes since a3b746e, without having written any of them. It ran on eight cores of a busy machine, with emulated
disks and links and with fresh seeds. No read returned a wrong byte, and no acknowledged feed was lost or doubled. It found four bugs,
of which three failed a job that could have succeeded. The fixes are its own, so [a second check](#second-check) covered them.

## Method

The chaos tests rarely slow a disk while a spilling sort merges. So a driver, which is not in the repository, drew one scenario for each cluster:

- **Sorts** ran on 5 to 24 workers, some in 8 racks or with spread rates. They varied the key distribution, record size, protection, route, `--unique` and
  `--group-prefix`. A disk slowed, hung, failed or filled, mostly during the merge. Up to two more faults followed, some during the recovery: other
  disks, crashes, pauses, slow links, a lost rack, or a restart of the leader.
- **Imports** with parity had one to four slow disks, and up to two more faults.

Lookups, small sorts and readers of the replaced output ran meanwhile. Each result was compared with `numpy.lexsort`. Finally the driver killed as many
workers as `ls` said the dataset survives, or a rack, and read it again.

| Build | Tool | Clusters | Commands | Faults | Sorts with `ranges_abandoned` | Imports with `output_offloaded` | Clusters with a violation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2fd5221 | Driver | 94 | 4,784 | 195 | 36 of 64 | 27 of 30 | 1 |
| | Driver, with ThreadSanitizer | 6 | 241 | 17 | 2 of 3 | 3 of 3 | 0 |
| | Chaos tests | 5 | 3,068 | 175 | | | 3 |
| With the first and the last fix below | Driver | 37 | 1,686 | 70 | 12 of 25 | 12 of 12 | 2 |
| | Chaos tests | 15 | 4,991 | 488 | | | 1 |
| With all four | Driver | 40 | 2,113 | 94 | 10 of 21 | 19 of 19 | 1 |
| | Chaos tests | 4 | 1,172 | 59 | | | 0 |

With spread rates, the logs show unequal ranges, and sorts that both spilled and withheld records before their merge; no counter names the early spill itself.
The nightly script passed 2 x 6 nights on the second build. Changes to `ReadAdvisor` and `SourcePolicy` after ab6ef22 were not in these builds, but in that of the second check.

## Promises

| Promise | Check | Result |
| --- | --- | --- |
| P1, P2: the stable sort, also with `--unique` and after an interrupted merge or an early spill | The digest of every read | Held |
| P3: one whole generation; a failed import publishes nothing | Concurrent readers, `check_atomic_publication` | Held |
| P4: the input is intact | Its digest after the job | Held |
| P5: an admitted job does not fail for space that exists | `full_disks`, and imports on disks that fill | **Two bugs, fixed.** One limit remains |
| Tolerated faults fail no job, and every command ends | Exit codes, `check_termination` | **One bug, fixed.** An import and a scrub exceeded their timeouts |
| Lookups are exact, each feed is merged once, and groups stay whole | The driver, `check_lookups`, `check_merges`, `check_partitions` | Held |
| `SURVIVES` and the survival of a rack are true, also for redirected files of an import | The final kills | Held |
| No run or unlisted file stays | Open descriptors, and files against the manifest | Held |
| No healthy worker leaves a round | Events, `check_evictions` | Held in the driver's runs. Two chaos runs violated it; see below |
| A worker stays within `memory` | `peak_rss_bytes` | **One bug, fixed** except at 48 and 56 MiB, by up to 0.3 MiB |
| Power loss, security, mounts, forecasts, times, packet loss | | Not checked |

## The bugs

| Symptom | Cause | Test |
| --- | --- | --- |
| A preempted merge failed after 18 rounds with full disks | A repair had encoded its input again meanwhile, and the sort's pin kept the old parity until the job ended. A sort now acknowledges the new placement between rounds | `PreemptedSortDoesNotKeepTheReplicasThatARepairHasReplaced` |
| An import failed for lack of space although half of the disks were empty | After a restart, it repeated copies on their planned disks, even if those had filled up | `test_repeated_copies_avoid_a_disk_that_has_filled_up_without_a_failed_write` |
| With one broken link, a merge with `--replace` encoded parity again and again | An accumulator was avoided only if its own file failed, not that on its partner. With five workers in the encoding, each attempt had the same ring | `test_replacement_gets_full_protection_despite_a_broken_link_between_parity_holders` |
| `peak_rss_bytes` was 2.4 GiB for a worker of 192 MiB | `ru_maxrss` includes the parent's memory before `execve`. It was also up to 3 MiB below `VmHWM`, which hid that workers of 64 MiB reached 65.4 MiB with TLS | `test_peak_rss_excludes_the_process_that_started_the_worker`, and the existing test of the peak |

Each test fails without its fix. Workers of 64 MiB now have 2 MiB less arena, and reached at most 63.2 MiB in four runs. The arena is unchanged at 256 MiB, and at
48 MiB, where one worker reached 48.3 MiB.

A directed run of the first bug lost two of eight workers while the merge was preempted, and repaired before it continued. Each cell is one run.

| Free space, as a multiple of the reservation | 1.2 | 1.3 | 1.4 |
| --- | --- | --- | --- |
| Before | Failed | Failed | Failed |
| After | Failed | Succeeded | Succeeded |

The reservation covers one loss, so `full_disks`, with 1.15, can still fail in that sequence. The guarantees now state that limit.

## Other violations

- **One import of the last build exceeded the driver's timeout of 200 s, and that is not fixed.** One disk of each of 17 workers had filled up. The retry avoids every worker with a failed
  write, so few were left, and a disk at 1.3 MB/s got about 135 of the 600 MB. The job had copied those and read most of them again for their parity. Avoiding full disks instead of their workers should cure it.
- **Healthy workers were lost in two chaos runs**, one in the first and all seven in the second. Both times the check had just started many more clusters on the same
  cores. For 3 to 5 s those workers got no message through the test's proxy process, with a `failure_timeout` of 2 s. A starved proxy is the likely cause; its delay was not measured.
- **A scrub in `large_sorts` took 132 s**, against the limit of 120 s from 6b4fa92. A failover after 79 s restarted it, as documented. Neither was changed, so that long run can fail again.
- The driver raised two false alarms. It took `--group-prefix` for a number of bytes, and it expected an import to survive a long pause of a file's only holder, which the manual excludes.
- With two replicas and two disks at under 0.2 MB/s, one sort spent 168 s copying replicas before its commit. Probably one slow disk had the last copy.

## Changed tests

| Change | Verdict |
| --- | --- |
| `RecoveryRoundTakesLonger...` allowed a spill of 3.2 GB from 17 parts on, instead of none | The reason is right: rebuilt records are never withheld. But the model spills nothing up to 23 parts, and at most 0.88 GB. The bound is now zero up to 23, and at most 0.91 GB |
| `UplinksAreBusyOnlyNearTheirMeasuredRate` was deleted with its function | No test showed that its replacement, the observed stall, reaches the timeouts. `EndedStallExtendsTheSendersTimeouts` does now |
| 0342c5a, e12999b and 6b4fa92 | Stricter |
| The directed loss of output spares key indexes (91a3d59) | As strict, because the lost index has its own test |
| `kill_workers_and_wait` replaces local helpers; `SlownessTest` and `FetchTest` follow their interfaces | As strict |
| The simulation keeps the output of half of the abandoned merges | The other half covers the former path |
| The slow disk of an import has three files (c12a18b) | Accepted: the assertions are the same, and the former data passed only through a race |

## Second check

The second check covered the four fixes (9201ebd, 9b99f6d, 36f289d and e105fa1) and c60d99d, which rebuilds the last input of a healthy disk from parity. It had
written none of them. It read the five commits, and ran 3f62848 with emulated disks and links and with fresh seeds. It found no wrong result, lost data, deadlock or data race, and changed no code.

The driver got a third scenario, **uneven input**. One to three workers store all their input on one of their two to eight disks. The other disks need 8 to 10 s for an equal share of the data.
Up to two faults follow 1 to 3 s after those have almost ended their first pass, while lookups and small sorts run. To save time, all but the first runs made the disks six times faster after 12 s of the merge.

| Tool | Clusters | Commands | Faults | Sorts with `bytes_fetched` | Clusters with a violation |
| --- | --- | --- | --- | --- | --- |
| Driver, uneven input | 50 | 5,111 | 42 | 41 | 1 |
| The same with ThreadSanitizer, and less data | 9 | 580 | 6 | 4 | 0 |
| Driver, earlier scenarios: 17 imports and 6 sorts | 23 | 787 | 49 | 4 | 1 |
| Chaos tests: every profile and combination of the short run | 17 | 3,842 | 395 | | 0 |

Of the 45 sorts of uneven input that fetched, 31 had no disk fault, so no injected fault explains their fetches. No counter separates the new fetches from the others. The 45 combined them with:

| Feature or fault | Sorts |
| --- | --- |
| Two or three workers with an overloaded disk | 37 |
| `bytes_reread` | 22, of which 14 had 1.5 to 2 times their memory in data |
| A sorted history as second input | 19 |
| `--unique` | 24 |
| The two-hop exchange | 7 |
| Racks | 4 |
| Two workers down from the start | 2. With one down, only the seed that exceeded the timeout fetched |
| A slow, hung or failed disk | 14 |
| A killed or restarted worker | 5 |
| A restart of the leader | 4 |

The three `test_idle_disks_*` cases passed with ThreadSanitizer. The test of e105fa1 also passed with four workers, where avoiding both ends of the link would leave too few failure domains.

- **One sort exceeded the driver's timeout**, after 295 s in all. One of six workers was down, two disks at 0.7 MB/s had six times their share, and a disk hung. The job was in its recovery round, and its disks were still active.
  The same seed ended correctly once the driver accelerated the disks.
- **c60d99d may cost time while a worker is down.** The first pass of that seed took 104 and 111 s, and 99 s in one run of a build without it. The cause was not examined.
- **A rebuilder does not learn that the owner has abandoned a fetch.** According to the code, a row with two hung columns can therefore occupy its buffers until `io_timeout`. Directed runs did not show that.
  They hung two disks at the end of the first pass, in all nine pairs of two workers' disks. Eleven runs took 48 to 54 s, and three without c60d99d took 53 to 55 s.
  A twelfth took 71 s, but two of its disks still counted as full from the setup, and got no output.
- One worker with `memory` of 56 MiB and TLS reached 56.02 MiB. No other exceeded its setting in the driver's runs without ThreadSanitizer.
- The violation of an import was the false alarm above: a long pause of a file's only holder.

Power loss, security, mounts, forecasts, packet loss and the long chaos runs were not checked.
