# Chaos testing

## The problem

The coordinator's simulation had passed 10,000 fault histories, and directed tests had killed real workers in each
phase. Both ran one job at a time with nothing beside it. Nobody had run real workers with readers, uploads and faults at
once, or had run partitions, a hung disk, a corrupt run or a range overflow at all. This check was written from the
promises and the documentation, by someone who had not written the product. [docs/guarantees.md](../docs/guarantees.md)
has the list and describes the test.

## Design choices

| Question | Options | Choice |
| --- | --- | --- |
| Partitions | nftables in namespaces; proxies | Proxies. They need no privileges, so CI runs them, and they can corrupt frames. They find the sender of a connection through `sock_diag`. They stall bytes while the kernel keeps acknowledging; real packet loss is covered only by [separate machines](separate-machine-faults.md) |
| "All or nothing" | Each read equals some valid output; linearizability per name | Linearizability. The weaker check accepts a stale read after `--replace`, and the output of a failed job |
| When a failure is a violation | Never; always | Half of the seeds confine faults to one worker. There, every sort, `put` and `get` with two replicas must succeed |
| A wrong sample | A hook in the sampler; changing the input | The test replaces the imported keys after sampling and restores the modification time. The disks are 26 MB tmpfs mounts, so an overflow would be a real `ENOSPC` |

## Findings

No run returned a wrong byte, lost replicated data within the fault model, or changed an input.

**1. The merge hung forever.** In 10 of 12 clusters a sort stalled for over 30 s within the first 90 s. The stacks showed two causes.

- *Fragmentation* (6 clusters). Buffers that `get` and `put` had borrowed when a round allocated its pools left holes of
  8 to 16 KiB between the slabs. The merge had budgeted bytes, and waited for ranges. The first guess was a leak from
  killed clients; the free list of a worker that had become idle showed none. `MemoryArena` now trades scattered ranges
  for a new mapping.
- *Hold and wait* (4 clusters, possibly with fragmentation too). A `put` that had lost a replica copied it beside the
  sort. `BufferPool` took slabs one at a time, so the copy and the merge each held a part and waited for the rest. A pool
  now takes all or nothing.

The two fixes were measured only together: no stall in 10 clusters with the same seeds.

**The first version of the test passed despite this hang.** Sooner or later a random fault restarted the stuck worker, and
the job then succeeded. The only trace was one sort that took 93 s instead of 1 s. Faults now stop while no sort ends.

**2. One full disk failed a finished sort.** The replicas that the disk had refused were copied before the commit, and
placement chose the same disk again. The reservation then failed the job with exit code 3, after all its work. At least 3
of some 720 sorts ended so. The checker had accepted every refusal; it was found by reading the error messages. Copies now
prefer disks with room, `check_refusals` rejects a refusal after the start, and a directed test fails without the fix.

**3. A repeated `rm` could remove a newer dataset.** Found while modelling `rm` for the checker, and never seen in a run:
the client repeats a `DELETE` whose response was lost, and a job may publish the name in between. The request now carries
the dataset's ID.

**4. A hung disk's error named `io_deadline`.** The configuration key is `io_timeout`.

The 22 directed tests for partitions, hung disks, corruption, overflow, stealing and offload found only this one.

**5. A worker kept one unnamed file after all datasets were removed.** Seen once, on an overloaded machine. The likely
cause, from reading the code: a worker aborted a dataset's incoming writes and then deleted it, and a write that arrived
in between opened a file that stayed for six hours. It now aborts again after the deletion. The case was not reproduced,
so the cause is unconfirmed, and no directed test covers it.

## Errors of the test

- Seed 109 reported lost data. `corrupt_runs` writes to all unnamed files of a worker, and replicas are unnamed until they
  are synced. It had damaged one copy while another fault rolled back the other. The fault is now confined to the one
  worker that may lose replicas. The checker was not changed.
- Copying a worker's disks raced with their initialization after the previous fault had emptied them.

## Seen, and left as it is

- One full disk refuses all new sorts, although the others have room. P5 allows that.
- A `put` that needs to copy a replica while a sort holds the worker's memory waits for the round to end.
- A worker that is killed between initializing its first and its second disk would treat the second as unmounted (from
  reading the code).
- While too few workers are up for its replica count, a `put` or `import` exits with code 2, as for a wrong argument.
- A `get` of a single replica does not retry after a broken connection.

## Runs

Measured on one shared 32-core machine, with emulated disks on tmpfs. A sort counts once it has a terminal state.

| Code | Seeds | Sorts | Faults | Seconds | Result |
| --- | --- | --- | --- | --- | --- |
| Before the fixes | 0 to 3 | 60 or more | 93 | 152 | Passed, hiding the hang |
| Before the fixes | 10 to 21 | | | | 10 clusters stalled; interrupted |
| Fixes 1 and 4 | 100 to 111 | 720 or more | 650 | 163 | One violation, the test's error; finding 2 |
| Fixes 1, 3 and 4 | 200 to 213 | 1,400 or more | 1,492 | 266 | Passed, at load averages up to 124 |
| The same and fix 2, ThreadSanitizer | 300 to 302 | 60 or more | | 126 | Passed, no report |
| The same, Address- and UndefinedBehaviorSanitizer | 310 to 312 | 60 or more | | 109 | Passed, no report |
| All fixes | 0 to 9 | 500 or more | 495 | 149 | Passed: 422 sorts succeeded, 182 with spills; 731 complete reads; 122 recovery rounds |

`finished_ranges_lost` is the rarest required event, with 5 in the last run, so a run of just 200 sorts may miss it.

The tests use failure timeouts of 2 and 3 s, and their proxies need CPU time too. Twice, other work raised the machine's
load average to between 260 and 490, and most or all workers of a cluster timed out together. The first time, a chaos run
failed `check_availability`, and gave finding 5. The second time, seven partition tests failed their assertions on which
workers were lost, with correct output: all seven clusters lost their workers within the same 11 s. No limit was changed,
and the partition tests passed at a load average of about 100.

The final checker was also run against a build from before the fixes: `check_refusals` reported finding 2, and `check_termination` reported the hang.

## Independent review of changed tests

A model that wrote none of these changes read the code and the history of `tests/` from a0d7c75 to 1cbcea7. No test was
run.

- **`corrupt_runs` (317ecd1): the test was wrong, but the replacement covers less.** Replicas are anonymous files until
  their commit, so the fault overwrote them too. In seed 109 only worker 4 could lose replicas, and the checksum mismatch
  was on worker 3. Damage to both copies is outside the guarantees, and the read failed without returning wrong bytes. The
  run's history was not kept, so the order of the faults is unconfirmed. The checker and the even seeds' targets are
  unchanged. Odd seeds no longer corrupt runs on two workers, or on one worker while another loses its replicas, although
  P4 covers both. Corrupting only run files on the other workers would restore that.
- **`Cluster.pause` (6e16381): the test was wrong, and is as strict.** `kill` returns before all threads have stopped, and
  a leader that still holds its lease may serve a `DELETE`. The requests are still pending while the leader is deposed,
  and each must still get status 503.
- **`OffloadTest` (ae6ea41): less strict.** The assertions are unchanged, and a new case covers `kMinProgressLag`. But
  `SmallDifferencesCauseNoOffload` now has a lag of 0.015, which that limit of 0.04 rejects by itself. By calculation, all
  three cases pass with `kLateFactor = 1` and both minimum gains 0, which this case used to detect. With
  `merge_seconds = 30` the lag is 0.045, and it would detect that again.
- **The other changes loosen no limit, timing, workload, seed or assertion.** The wait after `empty_disks` (1e02fce)
  removes a race in the harness; that worker's next fault can no longer interrupt its disk initialization. The expected
  descriptor limit of 512 follows the product, `test_nightly.py` includes the removed test of the nightly script, and
  short chaos runs now inject every kind of worker fault.

Both gaps were then closed as proposed. `corrupt_runs` recognizes run files by their page header, and may again hit any
worker; the offload case uses 30 s.

## The long run on the final code

The 500-job run on 10 clusters passed in 157 s, with 420 faults of 18 kinds, 97 recovery rounds and every required counter.
`finished_ranges_lost` occurred only once, so a rerun with other timing may fail that counter check without any fault of
the product.

## The check after 0.1.0

Someone who wrote none of them checked the two-hop and deferred exchanges, the timeouts under overload, the parallel
merge, the new kernels, the transfer pool, the closing of stalled callers and the read-ahead of `get -`. All runs shared
one 32-core machine, at load averages of up to 176. No run returned a wrong byte, and no sort hung.

### The chaos test did not reach most of the new code

It passed `--exchange deferred`, but its 48 MiB workers cannot defer. They also had one thread per stage, no TLS and
only 100-byte records, and no reader used a stream. It now has three profiles and a stream reader, and asserts that the
slow network defers. That assertion failed twice while the profile was chosen. The first guess, too little memory, was
wrong: workers with 160 MiB or more choose pieces too large for a 90 MB input, and one worker without an offer stops
deferral for all. With 80 to 128 MiB, half of that input is deferred.

Even so, few faults fall into a deferred merge. A second driver, which was not kept, ran one sort at a time on 3 to 20
workers of unequal memory. It injected one or two faults at a random progress, half of them near the barrier, compared the
output with an independent sort, and measured the longest time without progress. Records had 24 to 70,001 bytes, keys one
or two fields, and inputs and outputs one or two replicas. Inputs were random, ordered or compressible.

| Sorts | Count |
| --- | --- |
| All | 564: 563 with the expected bytes, and one failure, explained below |
| With two faults | 306 |
| With deferred bytes | 245: 66 lost deferred runs, and 48 stole chunks |
| Two-hop | 167: 29 lost a relay |
| Resumed by a new leader | 121 |
| With each worker in a memory cgroup | 56: no limit was reached, and the highest peak was 368 of 384 MiB |
| ThreadSanitizer; Address- and UndefinedBehaviorSanitizer | 44; 38: no report |
| With the kernels for CPUs without AVX-512 in two of three processes | 97 |

The builds of the last two rows were patched to use the transfer pool regardless of load. The chaos test itself does not
force the pool or those kernels, and its `corrupt_runs` does not recognize deferred runs, which only a directed test corrupts.

- The failure was correct. A disk throttled to 2 MB/s needed more than `io_timeout` = 3 s for a request of 6.5 MB, and held
  the only replica. Files stayed on that failed disk.
- The longest stall of another sort was 8.4 s at `failure_timeout` = 2 s. A worker had just resumed from a pause, which
  extends the timeout of its broken link, as documented.
- One cluster of 20 workers lost heartbeats throughout and was abandoned, probably because the Python proxies were
  saturated. Without proxies, and so without partitions, 20 workers passed.

### A download waited for the same paused worker several times

`get -` of 1 GB from 14 workers took 34.9 s when one was paused, although the client's timeout is 10 s. Both causes were
already in 0.1.0, but staggered streams pay for them one after another. Each row is one run, and each fix has a unit test
that fails without it.

| Code | Seconds | Failovers |
| --- | --- | --- |
| Before | 34.9 | 3 |
| A failover demotes the replica that failed. It used to demote the first, and a read-ahead could have reordered them | 22.3 | 2 |
| Also, read-ahead for other files avoids the unreachable worker during a failover | 11.8 | 1 |

### Stalled clients

In 20 trials a paused `put` or `get` delayed a sort by at most a few seconds. A new test covers `put`; on 0.1.0 it had
not ended after 25 s, against 4 s now. A `put` that was disconnected fails even with two replicas, which the guarantees now
say. A `put -` and a `get -` whose pipes stood still during three sorts were not disconnected.

### Upgrade

0.1.0 created generated, uploaded, imported and sorted datasets with two replicas, a calibration, job history and a catalog
backup. The new version then opened the same directories, with and without TLS.

| Check | Result |
| --- | --- |
| `ls`, manifests, `get`, job history | Identical, except that sort requests show `exchange_route` |
| `verify`, `repair --scrub`, `repair` of an emptied worker, sorts on all routes | Passed |
| Restore of the old backup and of a new one | Passed |
| Workers, `get` and `put` of the other version, both ways | Refused at once: `the peer has protocol_version=1, expected 2`, or the reverse |
| New `sort` against an old coordinator | Refused, less clearly: `unknown field exchange_route` |
| `ls` and `plan` of the other version; old `sort` against a new coordinator | Work, because they use only HTTP |

Jobs that are unfinished during the upgrade were not tested.

### Changed tests

- One chaos run aborted with `IsADirectoryError`: a worker had reused a descriptor between the listing of its runs and
  their corruption. The harness now opens each file once. It corrupts the same files as before.
- Read for their author: the slower disks in the test of an overloaded relay change no assertion, and it injects no fault.

### Long runs

All passed, with every required event. The first seed was 0. The commits differ in code only by the quick calibration,
and the first two rows also passed on fdae3e2.

| Profile | Commit | Clusters | Sorts requested | Succeeded | Faults | Recovery rounds | Seconds | Also |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small_workers` | 60bf513 | 10 | 500 | 413 | 720 | 186 | 254 | 166 spilled; `relay_lost` 48 |
| `slow_network` | 60bf513 | 8 | 240 | 182 | 482 | 100 | 272 | 32 deferred; `deferred_runs_lost` 14 |
| `fast_workers` | fdae3e2 | 6 | 500 | 433 | 474 | 106 | 294 | `relay_lost` 43 |

`task_failed` is the rarest required event in the new profiles, with 1 to 4 per run, so a rerun may miss it.

A second reading of the harness change that opens a run only once found it as strict: it corrupts the same files, and only
stops a reused descriptor from redirecting the write.
