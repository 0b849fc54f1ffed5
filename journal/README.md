# Journal

Each entry records one design decision: the problem, the options that were tried, their measurements, and the wrong guesses. Entries describe the code at the time of writing, and are not
updated when it changes. The [manual](../README.md#documentation) describes the present.

**Removed** marks an entry whose mechanism no longer exists, and **Partly removed** one in which some of it still does. Older entries say "holder" for the worker that computes a parity row, which is now
called the accumulator.

## The design

- [main-job-and-design](main-job-and-design.md): The job that pipesort is built for, and the choice of its algorithm.
- [baseline](baseline.md): The first complete version, and a comparison with Spark.

## Rereading and merging

- [rereading](rereading.md): Reading input again instead of spilling it. **Partly removed.** Its parts on stealing chunks and adopting files describe removed mechanisms.
- [extents](extents.md): Long disk requests through small buffers, and their order at a disk.
- [seeks-at-full-rates](seeks-at-full-rates.md): Reducing seeks at the real disk rates.
- [merge-while-receiving](merge-while-receiving.md): A merge that runs while records still arrive.
- [merging](merging.md): Adding records to a sorted history with one read of it.
- [deferred-exchange](deferred-exchange.md): Using the network during the merge by keeping runs on their senders. **Removed.** Rereading has replaced it.
- [early-buffer-deadlock](early-buffer-deadlock.md): A deadlock through unused read buffers.
- [stripe-buffer-fragmentation](stripe-buffer-fragmentation.md): A merge that waited forever for its output buffers.

## Sampling and ranges

- [sampling-and-balance](sampling-and-balance.md): How much to sample, and how ranges are sized.
- [sampling-ordered-runs](sampling-ordered-runs.md): Sampling input that consists of ascending sequences.

## Runs and CPU time

- [run-retention](run-retention.md): Keeping runs in memory between the passes.
- [run-compression](run-compression.md): When runs are compressed.
- [packed-blocks](packed-blocks.md): Storing ordinals and key prefixes in few bits.
- [merge-prefetch](merge-prefetch.md): Reading hundreds of runs from one disk without too many seeks.
- [merge-kernel](merge-kernel.md): The algorithms that sort and merge.
- [merge-cpu-and-threads](merge-cpu-and-threads.md): The CPU time of the merge, and merging on several threads.
- [run-formation-cpu](run-formation-cpu.md): The CPU time of the first pass.
- [record-crc](record-crc.md): A fast CRC-32 of each record.
- [cpu-cost](cpu-cost.md): Where a sort's CPU time goes.
- [cpu-at-full-rates](cpu-at-full-rates.md): The CPU time with TLS at the real rates.
- [cpu-limits](cpu-limits.md): What limits the CPU time, and cures that gained nothing. **Partly removed.** libgcrypt has been removed.
- [sort-file-on-tmpfs](sort-file-on-tmpfs.md): Why `sort-file` had become slower in memory.

## Recovery

- [one-recovery-rule](one-recovery-rule.md): Every loss truncates the round. This is the current design.
- [recovery-rounds](recovery-rounds.md): Sending records again within a round, with epochs and the dropping of duplicates. **Removed.** The one recovery rule has replaced it.
- [recovery-with-rereading](recovery-with-rereading.md): Choosing between adopting a lost member's files, restarting and truncating. **Removed.** Only truncation remains.
- [rebuilding-within-a-round](rebuilding-within-a-round.md): Rebuilding a lost member's input from parity. **Partly removed.** Adoption has been removed, so rebuilding now happens only in the next round.
- [failure-detection-under-overload](failure-detection-under-overload.md): Timeouts that grow when CPUs are overloaded.
- [bad-parts](bad-parts.md): Full disks, device errors, hung mounts and failing name servers.

## Slow disks, links and processors

- [reading-around-slow-disks](reading-around-slow-disks.md): Fetching a slow disk's input from replicas or parity.
- [spread-disk-rates](spread-disk-rates.md): Range sizes and early spills on disks that differ by a quarter.
- [runs-on-a-slow-disk](runs-on-a-slow-disk.md): Keeping the merged output when a disk with spilled runs slows down or fails.
- [slow-links](slow-links.md): Finding the worker whose link or processor is slow.
- [offload-by-progress](offload-by-progress.md): When a worker writes its output to the disks of others.
- [stragglers](stragglers.md): The first mechanisms against slow disks, and ordered input. **Partly removed.** Fetching has replaced the stealing of chunks.

## Parity, replicas and racks

- [parity-encoding](parity-encoding.md): Computing parity during the merge.
- [parity-format-and-rebuilding](parity-format-and-rebuilding.md): The parity format, reads of lost data, and repair.
- [parity-ring-design](parity-ring-design.md): Rings that spread a rebuild over all workers.
- [replica-placement](replica-placement.md): Where replicas go, and the step before the commit.
- [protection-before-replacing](protection-before-replacing.md): Full protection for output that replaces its own input.
- [bad-blocks](bad-blocks.md): A corrupt block costs only its parity row.
- [racks](racks.md): Surviving a lost rack, and sorting behind slow uplinks.

## Disks and files

- [disk-policy](disk-policy.md): Which disk takes a write.
- [disk-classes](disk-classes.md): How lookups, jobs and repair share a disk.
- [stalled-disks](stalled-disks.md): Output on a disk that dies or hangs is rebuilt before the commit.
- [real-disks](real-disks.md): Drive caches, inner tracks and fragmentation.
- [disk-emulation](disk-emulation.md): The timing of an emulated disk.
- [checksum-files](checksum-files.md): Checksums beside the data files, and when a file is complete.
- [abandoned-files](abandoned-files.md): Deleting files that no manifest lists.
- [many-files](many-files.md): The memory of a worker with 200,000 input files.

## The network

- [transport-and-tls](transport-and-tls.md): One event loop for up to 999 peers.
- [exchange-flow-control](exchange-flow-control.md): Grants, and many senders to one receiver.
- [two-hop-exchange](two-hop-exchange.md): Relays for large clusters of small workers. **Partly removed.** Its recovery by epochs has been removed.
- [event-loop-shards](event-loop-shards.md): Spreading connections over threads.
- [tls-record-layer](tls-record-layer.md): TLS records without copies.
- [transport-cpu-and-threads](transport-cpu-and-threads.md): The CPU time per transferred byte. **Partly removed.** Its pool of transfer threads has been removed.
- [threads-and-send-path](threads-and-send-path.md): The thread pools, and the path of a send.
- [peer-transfers](peer-transfers.md): Moving files between processes.

## Planning and forecasts

- [one-time-model](one-time-model.md): The model of time that the planner, `plan` and the forecast share. This is the current design.
- [cost-model](cost-model.md): The first model of time, and the reservation of space. **Partly removed.** The one model of time has replaced its formulas.
- [forecast](forecast.md): The forecast of a running sort. **Partly removed.** Its own model of time has been removed.
- [forecast-pace](forecast-pace.md): Correcting the forecast by the measured pace. **Partly removed.** The forecast no longer decides about recovery.
- [forecast-errors](forecast-errors.md): Why the forecast was more than 10% wrong with a slow disk, a slow link or rebuilt input.

## Keys and partitions

- [typed-keys](typed-keys.md): Numbers and EBCDIC text as keys.
- [unique-keys](unique-keys.md): Keeping one record of each key.
- [key-index](key-index.md): Lookups in three reads.
- [inputs-and-partitions](inputs-and-partitions.md): Several inputs, `--group-prefix` and `--partition-like`. **Partly removed.** Further partitions of one worker no longer need further rounds.

## Loading and reading datasets

- [input-checks](input-checks.md): Refusing files that are not a finished set of records.
- [import-and-export](import-and-export.md): What `import` and `export` refuse.
- [import-with-parity](import-with-parity.md): Copying imported files into an evenly spread dataset with parity, also with a slow disk or saturated uplinks.
- [export-fencing](export-fencing.md): Keeping a paused worker from damaging an export.
- [export-replacement-and-removal](export-replacement-and-removal.md): Replacing and removing exports.
- [mount](mount.md): Datasets as read-only files.
- [dataset-job-speed](dataset-job-speed.md): The speed of `generate`, `verify`, `export`, `import` and `repair`.
- [stream-scheduling](stream-scheduling.md): The speed of `get` to a stream, and of `put`.

## Jobs, coordinators and the catalog

- [repeated-jobs](repeated-jobs.md): When a repeated job may report success.
- [jobs-on-one-name](jobs-on-one-name.md): The order of jobs that write the same dataset.
- [several-jobs-at-once](several-jobs-at-once.md): Small jobs and repair beside a large job.
- [catalog-on-etcd](catalog-on-etcd.md): Atomic commits and leader election on etcd.
- [catalog-size](catalog-size.md): Keeping a year of nights in the catalog.
- [restore-after-repair](restore-after-repair.md): Restoring a backup that is older than a repair.
- [coordinator-scale](coordinator-scale.md): The coordinator with 1,000 workers.
- [http-api](http-api.md): The HTTP server and the coordinator's threads.

## Security

- [named-clients](named-clients.md): Tokens, roles and the audit log.
- [token-limits-and-leases](token-limits-and-leases.md): Limits of a token, and permissions that end with their lease.
- [catalog-encryption](catalog-encryption.md): Keeping record keys out of etcd.
- [request-limits-and-fuzzing](request-limits-and-fuzzing.md): Limits on requests, and what fuzzing found.

## Operation

- [status-page](status-page.md): The status page, tested with an operator's tasks.
- [retiring-workers](retiring-workers.md): Moving all data off a worker.
- [local-cluster](local-cluster.md): Ports and processes of the cluster on one machine.
- [packages](packages.md): The Debian package and the tarball.

## Large clusters and measurements

- [last-seconds](last-seconds.md): Where the time beyond the disks' work goes on 400 machines.
- [night-on-400-machines](night-on-400-machines.md): The pilot, the healthy night, and two ordinary nights that did not finish.
- [saturated-uplinks](saturated-uplinks.md): That night on 200 local workers behind real queues, and why healthy links were blamed.
- [uneven-input](uneven-input.md): The tail of a first pass on healthy disks with extra input, and how much of it the benchmark had caused.
- [ordinary-night](ordinary-night.md): Racks, slow disks, a slow link and a lost machine together, over 20 seeds.
- [scaling-separate-machines](scaling-separate-machines.md): Bottlenecks on hundreds of separate machines.
- [scaling-one-machine](scaling-one-machine.md): 1,000 workers on one machine.
- [measurements-0.2.0](measurements-0.2.0.md): All benchmark tables of release 0.2.0.
- [measurements-0.3.0](measurements-0.3.0.md): The headline figures of release 0.3.0.
- [performance-0.3.0](performance-0.3.0.md): All figures of the manual of release 0.3.0.
- [small-clusters-0.4.0](small-clusters-0.4.0.md): Times and peak memory of sorts on 8 and 16 workers.
- [comparison-0.3.0-0.4.0](comparison-0.3.0-0.4.0.md): Wall time and CPU time of healthy sorts, alternating between the two releases.
- [comparison-0.4.0-0.4.1](comparison-0.4.0-0.4.1.md): The ordinary night on both releases, alternately, and a regression that the comparison found.

## Tests and checks

- [coordinator-simulation](coordinator-simulation.md): Simulating the coordinator under faults.
- [round-simulation](round-simulation.md): Simulating the workers' part of a round. **Partly removed.** Epochs, adoption and stealing have been removed.
- [chaos-testing](chaos-testing.md): Real clusters with concurrent clients under random faults.
- [nights-under-faults](nights-under-faults.md): The nightly script under faults.
- [power-loss-tests](power-loss-tests.md): Testing that every necessary sync is there.
- [power-loss-check-0.4.0](power-loss-check-0.4.0.md): Power loss on six machines, with parity, merges, repair and exports.
- [power-loss-and-upgrade-0.4.1](power-loss-and-upgrade-0.4.1.md): Power loss in continued partitions and redirected imports, upgrades and downgrades, and why the protocol version stays 4.
- [separate-machine-faults](separate-machine-faults.md): Network partitions and power loss on separate machines.
- [flaky-tests](flaky-tests.md): The causes of tests that failed only sometimes.
- [operator-check](operator-check.md): Following the manual as a new operator.
- [operator-check-0.3.0](operator-check-0.3.0.md): An upgrade to 0.3.0 and a week of nights, by the manual alone.
- [independent-check-0.3.0](independent-check-0.3.0.md): A check of the promises of 0.3.0 with separate tools.
- [independent-check-0.4.0](independent-check-0.4.0.md): A check of the promises of 0.4.0 under combined features and faults.
- [independent-check-0.4.1](independent-check-0.4.1.md): Bugs under combined faults, and a second reading of the changed tests.
- [independent-checks-0.4.0](independent-checks-0.4.0.md): A first reading of the manual, two upgrades from 0.3.0, and three weeks of nights.

## The code

- [design-review](design-review.md): Duplicated and unused code.
- [data-path-review-0.4.0](data-path-review-0.4.0.md): A reading of the changes of 0.4.0 to the worker, storage, sort, exchange and I/O layers.
- [restructuring](restructuring.md): Whether dividing the code into layers changed its speed.
- [thread-safety-annotations](thread-safety-annotations.md): Having the compiler check locks.
- [build-and-ci-time](build-and-ci-time.md): The time of the build and of CI.

## Bugs of release 0.4.1

Each entry has one bug, of that release or of a fix after it. [comparison-0.4.1-0.5.0](comparison-0.4.1-0.5.0.md) has what the
fixes cost, and [contradictions-and-exceptions](contradictions-and-exceptions.md) how conflicting promises were settled.

- [A-1: A recovery round published wrong parity and corrupt records](bug-a-1-stripe-overflow.md)
- [A-2: A merge committed a history without rack protection after a rack had rebooted](bug-a-2-rack-reboot.md)
- [A-3: A worker that was cut off in the merge failed the sort](bug-a-3-isolated-worker.md)
- [A-4: An admitted sort ran out of space after a loss or a preemption](bug-a-4-space-after-loss.md)
- [A-5: A later round needed more memory than it had](bug-a-5-recovery-memory.md)
- [A-6: An empty partition had no worker](bug-a-6-empty-partition.md)
- [A-7: A sort was refused during an upload instead of queued](bug-a-7-refused-beside-put.md)
- [B-1: A repair committed a stale manifest](bug-b-1-stale-repair.md)
- [B-2: `nodes retire` ignored an unfinished `put`](bug-b-2-retire-unfinished-put.md)
- [B-3: A backup of an empty catalog replaced a good backup](bug-b-3-backup-overwritten.md)
- [B-4: A token prefix that is not UTF-8 made the catalog unloadable](bug-b-4-invalid-utf-8-in-catalog.md)
- [B-5: After an etcd snapshot, finished jobs ran again and deleted their results](bug-b-5-etcd-snapshot.md)
- [B-6: The files of a moved disk were deleted as surplus](bug-b-6-moved-disk.md)
- [B-7: Missing files and a dead ext4 disk stayed healthy](bug-b-7-missing-files.md)
- [B-8: Deleted copies were listed as replicas again](bug-b-8-deleted-copies-listed.md)
- [B-9: Two replicas in one failure domain counted as healthy](bug-b-9-one-failure-domain.md)
- [B-10: Both replicas stayed in one rack](bug-b-10-one-rack.md)
- [B-11: A scrub succeeded without checking or repairing everything](bug-b-11-incomplete-scrub.md)
- [B-12: One dataset or a queued scrub stopped all repairs](bug-b-12-blocked-repairs.md)
- [B-13: A worker was `drained` although it was still needed](bug-b-13-drained-too-early.md)
- [B-14: Intact replicas stayed marked as bad](bug-b-14-intact-replicas-marked.md)
- [C-1: a slow put overwrote later, confirmed jobs](bug-c-1-put-undoes-later-jobs.md)
- [C-2: a waiting job overwrote a later put](bug-c-2-waiting-job-undoes-put.md)
- [C-3: a waiting job read an older generation](bug-c-3-waiting-job-reads-old-input.md)
- [C-4: two puts with one ID and different records both exited with 0](bug-c-4-put-confirms-other-records.md)
- [C-5: an ID such as `history.20270108` counted as an attempt of `history`](bug-c-5-dotted-job-id.md)
- [C-6: a merge ran twice, and a failover forgot the latest job](bug-c-6-merge-runs-twice.md)
- [C-7: a repeated job ignored an unfinished writer of its input](bug-c-7-repeated-job-ignores-writer.md)
- [C-8: `rm` exited with 0, but the dataset stayed](bug-c-8-rm-removes-nothing.md)
- [C-9: `--retry-failed` with other arguments replaced a good dataset](bug-c-9-retry-with-other-arguments.md)
- [C-10: `DELETE` ignored a `dataset_id` in its body](bug-c-10-delete-ignores-body.md)
- [C-11: a client exited with 1, 2 or 6 although its job took effect](bug-c-11-false-exit-codes.md)
- [C-12: `expire` reported no removal after a lost reply](bug-c-12-expire-after-lost-reply.md)
- [C-13: a job did not wait for an input that was being created](bug-c-13-input-being-created.md)
- [D-1: A deferred cleanup deletes a renamed export or imported files](bug-d-1-deferred-cleanup.md)
- [D-2: A retry deletes the confirmed export first](bug-d-2-retry-without-backup.md)
- [D-3: Exports, unexport and get destroy imported files](bug-d-3-imported-files-deleted.md)
- [D-4: Users' files are deleted because of their names](bug-d-4-foreign-files.md)
- [D-5: An unreadable directory or an unmounted disk hides exports](bug-d-5-unreadable-root.md)
- [D-6: A confirmed export has old files under its new marker](bug-d-6-old-files-under-new-marker.md)
- [D-7: An import omits files and exits with 0](bug-d-7-import-omits-files.md)
- [D-8: An import mixes exports, or accepts unfinished or differing input](bug-d-8-mixed-input.md)
- [D-9: unexport reports another outcome than it has](bug-d-9-unexport-outcome.md)
- [D-10: A rerun needs the import roots](bug-d-10-rerun-needs-import-root.md)
- [D-11: One lost worker fails a shared import, and one full root a replacement](bug-d-11-one-fault-fails-the-job.md)
- [D-12: A rollback leaves a marker or staged files](bug-d-12-export-leftovers.md)
- [E-1: `nodes remove` during a sort stopped every leader](bug-e-1-removed-worker-stops-leaders.md)
- [E-2: One huge commit or import exhausted the memory of every leader](bug-e-2-huge-sizes.md)
- [E-3: a job that could never fit blocked the queue](bug-e-3-oversized-job-blocks-queue.md)
- [E-4: One really hung disk or root hung reads and failed sorts](bug-e-4-hung-file-systems.md)
- [E-5: A leader that reaches no worker never steps down](bug-e-5-isolated-leader.md)
- [E-6: One Range header kills a coordinator](bug-e-6-range-header.md)
- [E-7: small imports starved `export --replace`](bug-e-7-imports-starve-export.md)
- [E-8: A rolling reboot failed a long `get`](bug-e-8-get-ignores-returned-worker.md)
- [E-9: The timeouts of paused clients, and of a mount's consumers, added up](bug-e-9-timeouts-add-up.md)
- [F-1: A symbolic link leads a limited token to another team's files](bug-f-1-links-leave-prefixes.md)
- [F-2: `get NAME /dev/stdout` added text to the records, or replaced the redirected file](bug-f-2-get-to-dev-stdout.md)
- [F-3: `sort-file` overwrote a file without `--replace`, and took `[x]` for `x`](bug-f-3-sort-file-overwrites.md)
- [F-4: Lines of the wrong length were sorted as garbage](bug-f-4-wrong-line-lengths.md)
- [F-5: `--keys-from` missed or added keys, and `--from=` took the next option](bug-f-5-keys-files.md)
- [F-6: Partitions were in no worker's `.local`, or vanished from an open directory](bug-f-6-partitions-missing-from-local.md)
- [F-7: A revoked or narrowed token keeps access](bug-f-7-revoked-token-keeps-access.md)
- [F-8: Named clients trust the old certificate after a rotation](bug-f-8-old-certificate-trusted.md)
- [F-9: `get` changed the group, ACL and mode of a file that it replaced](bug-f-9-permissions-of-replaced-files.md)
- [F-10: Blocked RDW files, `pzstd` files and V7 archives were sorted as records](bug-f-10-foreign-formats.md)
- [F-11: Lookups rounded their bounds, and trusted a wrong index of large records](bug-f-11-lookup-bounds.md)
- [F-12: A reused thread ID read a replaced generation, and `layout` misplaced a last record](bug-f-12-thread-ids-and-last-lines.md)
- [F-13: Input on a tmpfs that was rewritten through a mapping gave mixed output](bug-f-13-input-changed-through-a-mapping.md)
- [F-14: The audit log lacks a killed worker's reads, and denied connections](bug-f-14-audit-gaps.md)
- [F-15: `get` left a hidden file or failed on a pipe, and an error named no file](bug-f-15-partial-downloads-and-unnamed-files.md)
- [K1: a repeated `import --parity` missed changed input](bug-k1-stale-copied-import.md)
- [K2: Confirmed output did not survive a rack](bug-k2-parity-inside-racks.md)
- [K3: A worker's restart erased its bad blocks](bug-k3-forgotten-bad-blocks.md)
- [K4: Output was confirmed with less protection than requested](bug-k4-reduced-protection.md)
- [K5: A restored backup knows neither later parity nor later datasets](bug-k5-restore-and-later-changes.md)
- [K6: Export cleanups are dropped](bug-k6-dropped-export-cleanups.md)
- [K6: A returning disk kept the files of old deleted datasets](bug-k6-dropped-tombstones.md)
- [K7: A new leader lets a worker with an export be removed](bug-k7-forgotten-export-listing.md)
- [K8: EBCDIC lines and very long lines counted as binary records](bug-k8-unrecognized-text.md)
- [K9: A late loss spread a grouped partition over several workers](bug-k9-scattered-partition.md)
- [K10: Two damaged replicas did not complete each other](bug-k10-two-damaged-replicas.md)
- [K11: `verify --input` cannot tell which record `--unique` has kept](bug-k11-verify-unique.md)
- [K13: Behind saturated uplinks, stalled connections evicted healthy workers](bug-k13-stalled-connections.md)
- [K14: An admitted sort ran out of space after a second loss](bug-k14-second-loss.md)
- [K15: After a healthy worker's eviction, a faulty one failed every round](bug-k15-faulty-worker-kept-in-every-round.md)
- [K16: Healthy workers were lost in bulk under a sudden overload](bug-k16-workers-lost-under-overload.md)
- [K17: A slow first name lookup evicted healthy members](bug-k17-slow-name-lookup.md)
- [K18: Each failover restarted a scrub](bug-k18-restarted-scrubs.md)
- [K19: A slow worker could not be left out on nearly full disks](bug-k19-slow-worker-on-full-disks.md)
- [K20: An import avoids whole workers for one full disk](bug-k20-import-avoids-whole-workers.md)
- [K21: `put` and `get` failed after a pause or a broken connection](bug-k21-transfers-without-retries.md)
- [K22: A really hung disk blocked `open` and `ftruncate` outside its queue](bug-k22-blocking-metadata-calls.md)
- [K23: A rebuilder was not told that a fetch was abandoned](bug-k23-abandoned-fetch.md)
- [K24: Two holders of only copies that cannot reach each other fail the sort](bug-k24-holders-without-a-link.md)
- [K25: The correction of a low uplink rate was lost at a failover](bug-k25-uplink-correction-lost.md)
- [K26: A worker exceeded its `memory` setting](bug-k26-worker-memory.md)
- [K27: The leader's memory has no limit](bug-k27-leader-memory.md)
- [K28: A new worker that died between two markers needed an operator](bug-k28-interrupted-initialization.md)
- [K29: A new leader does not know workers that have just registered](bug-k29-new-leader-knows-no-workers.md)
- [K30: One unrecoverable dataset failed every repair](bug-k30-unrecoverable-dataset.md)
- [K31: A mount's reader cannot be killed behind another process's lookup](bug-k31-unkillable-mount-reader.md)
- [K32: A cancelled export leaves an empty staging directory](bug-k32-late-staging-directory.md)
- [K32: A replaced replica kept its space until `rm`](bug-k32-replaced-replica.md)
- [K34: any writer could take the nightly job's ID](bug-k34-job-id-of-another-client.md)
- [K35: A worker that is cut off honours revoked tokens and ended leases](bug-k35-worker-without-leader.md)
- [K36: A standby without a leader serves its metrics to a revoked token](bug-k36-metrics-for-revoked-token.md)
- [K37: A crash loses the audit event of a change](bug-k37-unaudited-change.md)
- [K38: Peers without credentials occupy connections](bug-k38-anonymous-connections.md)
- [K39: `test_merged_output_is_kept[first]` failed if its fault came late](bug-k39-late-fault-in-a-merge-test.md)
- [K40: Four tests that failed once](bug-k40-tests-that-failed-once.md)
- [A job is admitted on the free space from before a put](bug-admission-on-stale-free-space.md)
- [A repeated API submission without `submission_id` can report an outdated success](bug-api-resubmission-uses-earlier-check.md)
- [A backup replaced a symbolic link](bug-backup-replaces-link.md)
- [One bad sector marked up to 4 MiB as damaged](bug-bad-sector-marks-request.md)
- [A leader whose log blocked stopped the cluster](bug-blocked-log-stops-the-cluster.md)
- [Twelve blocked reads stop all reads of a mount](bug-blocked-reads-stop-mount.md)
- [A cancelled repair leaves an intact partition marked as corrupt](bug-cancelled-rebuild-unavailable.md)
- [A changed imported file on a tmpfs stayed healthy](bug-changed-tmpfs-file-healthy.md)
- [A client at its thread limit hung, or left its `put` running](bug-client-thread-limit.md)
- [`sort-file /dev/fd/5 -` read its own output if descriptor 5 was closed](bug-closed-descriptor-as-input.md)
- [`put NAME -` hung if its stdin was closed](bug-closed-stdin.md)
- [Open: a consumer that compares only `attempt` misses a rollback](bug-consumer-misses-rollback.md)
- [One changed digit in leader.json failed all jobs](bug-corrupt-leader-file.md)
- [One dead connection hung a sort for 10 minutes](bug-dead-data-connection.md)
- [A worker that had died was marked as slow](bug-dead-worker-marked-slow.md)
- [A deadline did not preempt while its job waited for a name](bug-deadline-behind-writer.md)
- [A default `put` kept one copy for good](bug-default-replicas-during-outage.md)
- [A delayed request ran after its client had exited](bug-delayed-request-runs-after-exit.md)
- [A denial after a refused connection exits with 5](bug-denial-after-refused-connection.md)
- [A command exited with 3 although it had taken effect](bug-denied-retry.md)
- [Every rerun exits with 5 if a file server denies the listing of a root](bug-denied-root-listing-fails-rerun.md)
- [A brief lack of descriptors marks intact input as bad](bug-descriptor-limit-marks-replica-bad.md)
- [A deeply dotted TOML key crashes a process](bug-dotted-toml-key.md)
- [With a worker down, a replacement drops rack protection](bug-down-worker-drops-rack-protection.md)
- [A drain during a merge failed it](bug-drain-fails-merge.md)
- [A drain lowered the protection of new datasets](bug-drain-lowers-protection.md)
- [A dry run ignores a token's write prefix and priority](bug-dry-run-ignores-limits.md)
- [An empty catalog revived revoked tokens](bug-empty-catalog-revives-tokens.md)
- [An empty export succeeded without a marker](bug-empty-export-without-marker.md)
- [A worker at its thread limit took 60 s to exit](bug-exit-waits-for-a-call-without-a-thread.md)
- [`unexport --older-than` deleted a new export](bug-export-age-after-clock-correction.md)
- [An export completed a directory in which Spark was writing](bug-export-into-spark-directory.md)
- [A replaced export on down workers, and the modes of an export](bug-export-leftovers-and-modes.md)
- [A queued export undid a later export or unexport](bug-export-order.md)
- [An export that could not fit failed midway](bug-export-without-space.md)
- [One failed `accept()` closed the leader's API for good](bug-failed-accept-closes-the-api.md)
- [A disk that failed during a merge could end the round of every worker](bug-failed-release-cancels-scratch-requests.md)
- [A lost worker and a failover during sampling fail an admitted sort](bug-failover-repeats-admission.md)
- [A sort waits for a hung disk if the disk of the other replica is stalled](bug-fetch-from-a-stalled-disk.md)
- [`put NAME /dev/stdin` hung on a FIFO whose writer had finished](bug-fifo-on-stdin.md)
- [A file that was finished during a registration stayed](bug-file-after-registration.md)
- [`generate --parity` fails beside another job's reservation](bug-generate-reserves-no-parity.md)
- [A `get` lost its lease while its FIFO had no reader](bug-get-loses-lease-at-fifo.md)
- [A generation that a reader still held was never repaired](bug-held-generation-not-repaired.md)
- [An import duplicates or omits files](bug-import-selects-wrong-files.md)
- [Imported files did not follow their disks](bug-imports-on-reordered-disks.md)
- [One bad block beside wrong parity cost a partition](bug-intact-blocks-rebuilt.md)
- [`nodes retire` ended only 15 s after an interrupt](bug-interrupt-delays-retirement.md)
- [An interrupted unexport leaves its staging directory](bug-interrupted-removal.md)
- [An isolated worker fails a shared import with parity](bug-isolated-worker-fails-import.md)
- [A job that lacked space waited for a put that was queued behind it](bug-job-waits-for-a-put-behind-it.md)
- [A repair wrote key indexes to full disks](bug-key-index-on-full-disk.md)
- [The rerun of a killed `catalog restore` was refused](bug-killed-restore-refused.md)
- [A slow holder let a returning worker delete a part that had just been restored](bug-late-inspection-outdates-answers.md)
- [A missed deadline fires no alert](bug-late-job-alert.md)
- [A leftover next/token gives a client an invalid token](bug-leftover-next-token.md)
- [Four defects at the limits of `get` and `sort-file`](bug-limits-of-get-and-sort-file.md)
- [A cycle of symbolic links outside the import roots crashed a worker](bug-link-cycle-crashes-worker.md)
- [A job ID of 200 bytes could not be retried](bug-long-job-id-not-retried.md)
- [A commit stores megabytes of skipped paths](bug-long-skipped-paths.md)
- [A lookup of many keys failed in a rolling reboot, and stalled on a silent worker](bug-lookup-and-lost-workers.md)
- [The lookup of an imported file shows unreadable datasets](bug-lookup-shows-unreadable-datasets.md)
- [Without a leader, eight lookups delay the opening of files in an open dataset directory](bug-lookups-block-mount-opens.md)
- [Without a leader, 32 lookups stopped all reads of a mount](bug-lookups-block-mount-reads.md)
- [One holder with a lost root blocked a missed `unexport --older-than`](bug-lost-root-blocks-deferred-removal.md)
- [Many files near the memory limit: a refused export, and a sort that hangs](bug-many-files-near-memory-limit.md)
- [A dataset stayed unavailable after its file had returned](bug-mark-outlasts-open-failure.md)
- [A rerun that had waited for memory exited with 0 and the old records](bug-memory-wait-hides-correction.md)
- [Eight reruns that wait for memory stop the reads of their root, and can fail a sort](bug-memory-waits-block-root.md)
- [A removal that 0.4.1 has deferred deletes another export or imported files](bug-migrated-removal-deletes-export.md)
- [A misdirected write passed all checksums](bug-misdirected-sector.md)
- [A handled signal hid a dataset from a caller outside the mount's PID namespace](bug-mount-in-pid-namespace.md)
- [The unit `pipesort-mount` did not restart after a kill](bug-mount-unit-restart.md)
- [No repair started while the queue was full](bug-no-repair-with-full-queue.md)
- [The API took a null for an omitted value](bug-null-in-request.md)
- [An etcd member that was down during a restore brought back the old catalog](bug-old-etcd-member-after-restore.md)
- [An import took one file twice through two mounts of one host](bug-one-file-through-two-mounts.md)
- [A sort kept the worker whose outgoing packets were lost](bug-one-way-cut-restarts-rounds.md)
- [A repair without room for parity deleted the original files](bug-originals-deleted-without-parity.md)
- [A dataset that was written during an outage in a large rack lost its rack protection](bug-outage-in-a-large-rack-drops-protection.md)
- [Two runs of one rollback destroyed the export that they restored](bug-overlapping-rollbacks.md)
- [An overloaded worker counts as down after a failover from a paused leader](bug-overloaded-worker-misses-failover.md)
- [The parity of a load on unequal racks exceeds its reservation](bug-parity-of-unequal-racks-exceeds-reservation.md)
- [A sort behind a queued writer of its input is validated with the default key](bug-pending-input-default-key.md)
- [A scrub that deadlines kept preempting blocked the automatic repair](bug-preempted-scrub-blocks-repair.md)
- [One root without search permission failed every export](bug-private-export-root.md)
- [A put never used a worker again after one failed call](bug-put-ignores-returned-worker.md)
- [A failover refused a running put while a worker was down](bug-put-refused-after-failover.md)
- [Open: a rebuild beside two hung disks](bug-rack-and-admission-residues.md)
- [Two stalled disks beside a lost worker failed a sort](bug-rebuild-from-stalled-disks.md)
- [Rebuilds always chose the disk that refused them](bug-rebuild-on-unwritable-disk.md)
- [A rebuild waits for one hung disk although another has recovered](bug-rebuild-waits-for-hung-disk.md)
- [A repeated put kept old records that end with their own CRC-32](bug-records-with-own-crc.md)
- [A root that recovers during a rerun's wait for memory still counts as hung](bug-recovered-root-stays-hung.md)
- [`unexport . --older-than` did not forget an export that was gone](bug-removal-by-age-forgets-nothing.md)
- [A sort did not notice the return of its removed imported input](bug-removed-import-not-checked.md)
- [A repair forgot the mirrors below a missing root](bug-repair-forgets-mirrors.md)
- [A repair failed for space although workers had room](bug-repair-ignores-distant-free-worker.md)
- [A repair chose disks that another job had reserved](bug-repair-ignores-reservations.md)
- [Repeated jobs reported a success that no longer held](bug-repeated-job-reports-stale-success.md)
- [A repeated `put` replaced its dataset without the records of its stream](bug-repeated-put-drops-stream.md)
- [A replaced machine displaces its live replacement](bug-replaced-machine-displaces-replacement.md)
- [A rerun under the ID of an attempt dropped the requested ID](bug-rerun-drops-other-job-id.md)
- [A rerun during the cleanup replaced an import by the remaining files](bug-rerun-during-input-removal.md)
- [A repeated `import --parity` exited with 0 although its listing had failed](bug-rerun-ignores-listing-error.md)
- [A repeated import of many files exits with 5 while a sort runs](bug-rerun-waits-for-memory.md)
- [A reservation does not cover a lost failure domain](bug-reservation-ignores-domains.md)
- [A request on a reset connection was audited without its address](bug-reset-connection-has-no-audit-address.md)
- [A restore in place was deleted beside a staging directory](bug-restore-beside-staging-directory.md)
- [A restore deleted a replaced dataset that a mount had open](bug-restore-drops-leases.md)
- [A catalog restore destroyed datasets whose moved files a worker was still deleting](bug-restore-during-a-pending-discard.md)
- [A restore forgets the removal that a down worker has missed](bug-restore-forgets-deferred-unexport.md)
- [After a restore, import omits a newer worker that is down](bug-restore-forgets-newer-worker.md)
- [The restore runbook fails after the replacement of two etcd members](bug-restore-runbook-after-member-replacement.md)
- [A restored catalog adopts the workers of another cluster](bug-restored-catalog-adopts-foreign-workers.md)
- [After a restore, running workers refused to repair a dataset that they had deleted](bug-restored-dataset-stays-deleted.md)
- [A returning worker deletes a restored copy of an export](bug-restored-export-copy-deleted.md)
- [`nodes retire` lowers the protection of a mirrored import](bug-retire-drops-mirror.md)
- [`nodes retire` fails with thousands of datasets](bug-retire-exceeds-request-size.md)
- [`nodes retire` fails for a loss on another worker](bug-retire-fails-for-loss-elsewhere.md)
- [A data file without checksums was never deleted](bug-retire-leaves-file-without-checksums.md)
- [A retirement left the files of a directory that the worker cannot enter](bug-retire-misses-unreadable-directory.md)
- [The old files of a returned worker replaced an import](bug-returned-worker-outdates-import.md)
- [An open root of a mount never listed a later dataset](bug-rewound-mount-root.md)
- [A rollback needed a free block](bug-rollback-on-full-root.md)
- [A rotation as root stops the services](bug-rotation-as-root.md)
- [A sort deadlocked in its sample](bug-sample-waits-for-missing-buffers.md)
- [Each bad block that a scrub found restarted it](bug-scrub-restarted-by-own-findings.md)
- [The second replicas of `put --parity` took the space of the parity](bug-second-replicas-take-parity-space.md)
- [A host with several workers turned off rack protection](bug-shared-host-disables-rack-protection.md)
- [`nodes retire` took readers from a shared import](bug-shared-import-loses-readers.md)
- [A shared import got no new reader after `nodes remove`](bug-shared-import-loses-removed-reader.md)
- [A shared root keeps a removed export after its outage](bug-shared-root-keeps-removed-export.md)
- [A listing of over 60 s makes every rerun exit with 5](bug-slow-check-fails-every-rerun.md)
- [A small merge committed a history without rack protection](bug-small-merge-without-rack-protection.md)
- [A small sort put both replicas into one rack](bug-small-sort-replicas-in-one-rack.md)
- [An import omits a worker that is newer than a restored etcd snapshot](bug-snapshot-omits-new-worker.md)
- [A job that waits for space loses its precedence](bug-space-wait-loses-precedence.md)
- [A replica that a scrub had rewritten failed its next read](bug-stale-checksums-after-repair.md)
- [A sort could wait for a hung disk, although its input had a second replica](bug-stale-order-of-slow-disks.md)
- [A standby exited if it won an election while its credential files were being replaced](bug-standby-exits-during-credential-replacement.md)
- [A worker with an import root on a dead disk could not start](bug-start-with-dead-root.md)
- [`put NAME /dev/stdin` read a header that the shell had consumed](bug-stdin-path-rereads-header.md)
- [The return of a worker makes the others exceed their `memory`](bug-surplus-confirmations-exceed-memory.md)
- [Commands print another client's terminal escape codes](bug-terminal-escape-codes.md)
- [A sort ran out of space on failure domains of unequal size](bug-unequal-domains-exceed-reservation.md)
- [`unexport --older-than` left a deep export, and exited with 0](bug-unexport-misses-deep-export.md)
- [An import checked the mounts of the wrong roots](bug-unmounted-root-behind-link.md)
- [A command that had taken effect exited with 1 if stdout was full](bug-unprintable-result.md)
- [A rebuild from wrong parity deleted the intact originals](bug-unverified-rebuild-deletes-original.md)
- [Three checks refused valid input that 0.4.1 accepts](bug-valid-input-is-refused.md)
- [An export that waited for its input delayed all others](bug-waiting-export-blocks-others.md)
- [One worker that could not create threads failed every sort](bug-worker-without-threads.md)
- [`/dev/fd/N` of a file that was just written was refused](bug-written-descriptor-refused.md)
