# Power loss and upgrades, 0.4.1

## Problem

Since 0.4.0, a worker keeps its merged output after a disk with runs has slowed or failed, and `import --parity` writes a slow disk's files
to other disks. The [last power-loss check](power-loss-check-0.4.0.md) preceded both, and never produced a continued partition. Several
messages also have new fields under the same protocol version, so the operations guide permits a rolling upgrade that no test had tried.

Neither check found a defect in the product. One integration test had a race.

## Power loss

Commit 2fd5221 ran on five one-core virtual machines, for 1.45 core-hours. Each had a worker with 48 MiB and three emulated disks of 5 MB/s.
The first also ran etcd and two coordinators. A power loss killed all processes of a machine, and dropped its unsynced writes.

`bench/power_loss_check.py run-fault` starts a sort of 200 MB or an import of 150 MB, both with parity, and injects a fault into the first
worker. It returns at the moment that `--until` names, and fails unless the job has the fault's event. All five machines lost power within 2 s of
that. After the restart, `check` compared five datasets and their lookups with a model, and ran `verify` and `repair --scrub`.

Each case ran once. Every job succeeded, and every `check` passed.

| `--fault` | Power loss | Observed |
| --- | --- | --- |
| `slow-runs` | After success | Nine partitions: five of the first round, and four new ones |
| `slow-runs` | At the start of round 2 | The worker had merged 106,964 of about 400,000 records. No finished range was lost |
| `failed-runs` | After success | One file had been rebuilt from parity |
| `failed-runs` | In the merge of round 2 | The worker had merged 62,671 records. Round 3 finished the sort, and no finished range was lost |
| `lost-worker`, in a deferred exchange | After success | Eight partitions on the four survivors |
| `lost-worker` | At the start of round 2 | Each survivor had merged 75,000 to 82,000 records. No finished range was lost |
| `slow-import` | After success | The slow disk's share had gone to a fallback target |
| `slow-import` | The other four machines after 10 of 17 s, and all five after success | The write to the fallback target on another worker failed, and the file was copied again |

In the last case `run-fault` itself failed for lack of the event `output_offloaded`, which counts only completed writes to a fallback target.
In four cases the output had been published with `parity_reduced`, so the power loss also interrupted its automatic repair. That succeeded after the restart.

**Control.** The first case was repeated with a preloaded library that makes `fsync` do nothing, which does not affect etcd. The output was then
`unavailable`, with 181 unrecoverable files, and five conditions of `check` failed.

**Not checked:** these faults with replicas instead of parity, a missing sync of a directory, and torn blocks.

## Upgrades

These ran on one machine, from 0.3.0 (de27841) and 0.4.0 (a3b746e) to 2fd5221, with six workers, two coordinators and TLS. The old release wrote
uploaded, imported, sorted and empty datasets, with parity and with one to three replicas. It also made three tokens, of which one was revoked, a
calibration and a backup. It ran its own nightly script with an export, and its cookbook's merge, GROUP BY and join.

A comparison covered `get`, the mount, `verify`, lookups, the exported files, the tokens' roles and a scrub, for up to 25 datasets.

| Step | Result |
| --- | --- |
| Stop 0.3.0 or 0.4.0, and start the new build | Exact. The calibrated rates of 0.4.0 were unchanged on the one worker that was inspected |
| Replace the eight processes of 0.4.0 one at a time, with the nightly script and the cookbook after each, and one old mount throughout | Exact |
| Repeat the old release's night, and run its scripts for another | No step ran twice, and the new night was exact |
| Write the same kinds of data with the new build, and merge an old dataset with a new one | Exact |
| Use a client of 0.4.0 with the new cluster, and the reverse | Exact |
| Downgrade to 0.4.0, and restore the new build's backup with it | Exact |
| Upgrade again, restore the old backup, and kill two workers | Exact |

On three other clusters, 0.4.0 read the output of a sort with slow runs, of one with failed runs, and of an import with a slow disk. All were exact, also with two workers killed.
Workers with the minimum of 48 MiB and 4 to 32 disks still start and sort, although the lookup reserve is now per disk.

The upgrade from 0.3.0, the rolling upgrade, the downgrades and the changes of release during a sort (below) passed again on ab6ef22.

## Mixed releases

The protocol version stays 4. Raising it would force a full stop, and no new field can change a result:

| Change | With a process of 0.4.0 |
| --- | --- |
| `fallback_target` | An old worker ignores it, and writes the planned disk. An old coordinator offers none. It never sees a result that has one, because a new leader starts an import again |
| A truncated `FinishedRange` in a round that was not truncated | The coordinator's code for finished ranges is unchanged, and reads only the range's own flag |
| `disk_scans` and `early_spill_fraction` | An old receiver reports no scans, and so no spare time for a spill. Each sender chooses its own schedule in any case |
| `low_bytes_per_second` | Zero postpones no stalls |
| `RoundCosts.rebuild` and `pending_rebuild_record_count` | They affect only schedules and forecasts |

| Test | Result |
| --- | --- |
| Change the release during a sort's merge, with a `--replace` merge queued: of the coordinator, of each process in turn, or of all at once, in both directions | All six exact |
| Sort 540 MB on 24 disks with spread rates: with one, three or six old workers, with an old coordinator, and with a failover to one | All five exact, in 43 to 46 s under emulation. They spilled at most 20 MB. The new build alone took 42 s, and spilled 130 MB |
| 246 integration tests of faults, recovery, merging and lookups, with about half of the workers old and new coordinators | 243 passed |
| The same with old coordinators | 241 passed |

In those integration tests, a restarted process became a new one. No test hung or saw wrong records. Six of the eight failures assert an optimization that
0.4.0 lacks: unequal ranges, postponed stalls or fallback targets.

## A race in a rack test

The other two were `test_repair_covers_racks_that_were_configured_later_and_again_after_losses`, after all processes had been restarted as new ones. It expected `ls` to
show that a dataset does not yet survive a lost rack. But the automatic repair runs while `cluster start` waits for the network measurement, and had finished 0.3 s after that.
A delay of 6 s before `ls` reproduced this without old processes.

| Option | Result |
| --- | --- |
| Throttle the disks before the stop | Failed. A start with changed settings overwrites the emulation files |
| Start with disks of 10 kB/s | Failed. The workers were not ready within 60 s |
| Require that a repair has encoded parity, and check the table's `no` after the later loss of a worker | Chosen. It passed once with the delay, and three times without |
