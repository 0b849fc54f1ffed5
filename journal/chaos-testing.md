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

A reviewer who wrote none of these changes read the code and the history of `tests/` from a0d7c75 to 1cbcea7. No test was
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
