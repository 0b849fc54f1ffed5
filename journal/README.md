# Journal

Each entry records one design decision: the problem, the options that were tried, their measurements, and the wrong guesses. Entries describe the code at the time of writing, and are not
updated when it changes. The [manual](../README.md#documentation) describes the present.

**Removed** marks an entry whose mechanism no longer exists, and **Partly removed** one in which some of it still does. Older entries say "holder" for the worker that computes a parity row, which is now
called the accumulator.

## The design

- [main-job-and-design](main-job-and-design.md): The job that pipesort is built for, and the choice of its algorithm.
- [baseline](baseline.md): The first complete version, and a comparison with Spark.

## Merge groups

- [merge-groups](merge-groups.md): Slices, holders and buckets, which limit what a fault costs.
- [exchange-choice](exchange-choice.md): When the planner uses merge groups.
- [groups-instead-of-two-hops](groups-instead-of-two-hops.md): 1,000 workers with groups, and why the early spill stays.
- [cost-of-a-loss](cost-of-a-loss.md): Encoding beside the merge, and repairing a running sort's input.
- [input-repair-and-parity-space](input-repair-and-parity-space.md): Repair beside a sort without a reserve, parity on nearly full disks, and a compressed night.
- [late-members](late-members.md): Slow, late and joining workers, and the ordinary night on one machine.
- [check-of-recovery-rounds](check-of-recovery-rounds.md): An independent check of these two.
- [time-breakdown-groups](time-breakdown-groups.md): Where the time of 50 workers with groups goes, with and without a loss.
- [disk-slowdowns-in-groups](disk-slowdowns-in-groups.md): Ending a round for disks that have slowed down.

## Compression

- [byte-addressing](byte-addressing.md): Why only compressed files state their size, and the two layers of readers.
- [compressed-datasets](compressed-datasets.md): The codec, the frame format, and when the exchange compresses.
- [compressed-buckets](compressed-buckets.md): Compression in merge groups and in the planner.

## Files, objects and queries

- [csv-and-compressed-files](csv-and-compressed-files.md): The sources and sinks for gzip, zstd and CSV.
- [converted-imports](converted-imports.md): Importing files whose record count is unknown.
- [object-storage](object-storage.md): The S3 client, and exports that become visible at once.
- [parquet-input](parquet-input.md): Who reads the bytes of a Parquet file, and how its pages fit the memory.
- [parquet-output](parquet-output.md): The helper program, and when a file may declare its order.
- [check-of-files-and-objects](check-of-files-and-objects.md): An independent check of these.
- [filter-review](filter-review.md): An independent check of filters and sums.
- [filtered-sorts](filtered-sorts.md): Filters and sums in the cluster's sort, and their proof.
- [joins](joins.md): Joining sorted datasets in batches, with frequent keys and absent fields.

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
- [sample-cost-and-hard-cases](sample-cost-and-hard-cases.md): One sample for each sort, large records, one large group and small files.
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
- [buckets-in-memory](buckets-in-memory.md): One sort instead of two for records that fit, huge pages on tmpfs, and the roofline after both.
- [many-cores](many-cores.md): Parallel spills, the serial parts of the merge, and the roofline of a sort on tmpfs.
- [command-times](command-times.md): Every command on input that it was not tuned for, and four gaps that this closed.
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
- [slow-senders](slow-senders.md): Who leaves a distribution round, and whose input is rebuilt.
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
- [fair-grants](fair-grants.md): The order of grants that makes senders behind full uplinks finish together.
- [rack-windows](rack-windows.md): One send window for each other rack, mutual parity partners, failed connections, and the check of links before a sort.
- [own-pages](own-pages.md): Passing a member's pages to itself without a copy.
- [thread-count](thread-count.md): Halving a worker's threads, and surviving the thread limit.
- [two-hop-exchange](two-hop-exchange.md): Relays for large clusters of small workers. **Partly removed.** Its recovery by epochs has been removed. **Removed.** Merge groups have replaced it.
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
- [forecast-tails](forecast-tails.md): Why the forecast ran out long before the end of a sort.
- [breakdown](breakdown.md): Measuring where a sort's time goes, and whether it names the true causes.

## Keys and partitions

- [schemas](schemas.md): Field names, copybooks, encodings and CSV, checked against GnuCOBOL.
- [filters](filters.md): Conditions, invalid numbers, omitted keys and the proof of conservation.
- [dataset-patterns](dataset-patterns.md): Where `'night-*'` is expanded, and how a lookup merges its datasets.
- [typed-keys](typed-keys.md): Numbers and EBCDIC text as keys.
- [unique-keys](unique-keys.md): Keeping one record of each key.
- [key-index](key-index.md): Lookups in three reads.
- [inputs-and-partitions](inputs-and-partitions.md): Several inputs, `--group-prefix` and `--partition-like`. **Partly removed.** Further partitions of one worker no longer need further rounds.

## Loading and reading datasets

- [input-checks](input-checks.md): Refusing files that are not a finished set of records.
- [import-and-export](import-and-export.md): What `import` and `export` refuse.
- [import-with-parity](import-with-parity.md): Copying imported files into an evenly spread dataset with parity, also with a slow disk or saturated uplinks.
- [export-generations](export-generations.md): Exports as immutable generations. This is the current design.
- [export-fencing](export-fencing.md): Keeping a paused worker from damaging an export. **Removed.** Generations have replaced it.
- [export-replacement-and-removal](export-replacement-and-removal.md): Replacing and removing exports. **Removed.** Generations have replaced it.
- [mount](mount.md): Datasets as read-only files.
- [dataset-job-speed](dataset-job-speed.md): The speed of `generate`, `verify`, `export`, `import` and `repair`.
- [stream-scheduling](stream-scheduling.md): The speed of `get` to a stream, and of `put`.

## Jobs, coordinators and the catalog

- [job-descriptors](job-descriptors.md): One descriptor for each kind of job, and the parts of the job runner.
- [job-ids](job-ids.md): A job ID as one client's idempotency key, repeated imports as jobs, and tickets against delayed requests.
- [repeated-jobs](repeated-jobs.md): When a repeated job may report success. **Partly removed.** Attempts have no suffix, and no tasks run outside a job.
- [jobs-on-one-name](jobs-on-one-name.md): The order of jobs that write the same dataset.
- [several-jobs-at-once](several-jobs-at-once.md): Small jobs and repair beside a large job.
- [catalog-on-etcd](catalog-on-etcd.md): Atomic commits and leader election on etcd.
- [catalog-size](catalog-size.md): Keeping a year of nights in the catalog.
- [restore-after-repair](restore-after-repair.md): Restoring a backup that is older than a repair.
- [coordinator-scale](coordinator-scale.md): The coordinator with 1,000 workers.
- [http-api](http-api.md): The HTTP server and the coordinator's threads.

## Security

- [named-clients](named-clients.md): Tokens, roles and the audit log.
- [listed-tokens](listed-tokens.md): Tokens that the catalog lists, and one catalog for each worker.
- [tokens-after-a-failover](tokens-after-a-failover.md): How a new leader tells a failover from a restored etcd volume.
- [token-limits-and-leases](token-limits-and-leases.md): Limits of a token, and permissions that end with their lease.
- [catalog-encryption](catalog-encryption.md): Keeping record keys out of etcd.
- [request-limits-and-fuzzing](request-limits-and-fuzzing.md): Limits on requests, and what fuzzing found.

## Operation

- [status-page](status-page.md): The status page, tested with an operator's tasks.
- [retiring-workers](retiring-workers.md): Moving all data off a worker.
- [local-cluster](local-cluster.md): Ports and processes of the cluster on one machine.
- [packages](packages.md): The Debian package and the tarball.

## Large clusters and measurements

- [time-breakdown-0.5.0](time-breakdown-0.5.0.md): Where the time goes in the nights of 40 and 100 TB on 400 machines.
- [recovery-on-400-machines](recovery-on-400-machines.md): What a fault costs merge groups there, and cohorts of members that share their reads.
- [last-seconds](last-seconds.md): Where the time beyond the disks' work goes on 400 machines.
- [night-on-400-machines](night-on-400-machines.md): The pilot, the healthy night, and two ordinary nights that did not finish.
- [pacing-members](pacing-members.md): A member with a saturated processor loses its range, and stays a holder.
- [merge-on-400-machines](merge-on-400-machines.md): The disks limit the merge there, and what moved ranges, layouts and the coordinator add.
- [grouped-nights-on-400-machines](grouped-nights-on-400-machines.md): The nights with merge groups: the question of each, its table, and what it changed.
- [saturated-uplinks](saturated-uplinks.md): That night on 200 local workers behind real queues, and why healthy links were blamed.
- [uneven-input](uneven-input.md): The tail of a first pass on healthy disks with extra input, and how much of it the benchmark had caused.
- [ordinary-night](ordinary-night.md): Racks, slow disks, a slow link and a lost machine together, over 20 seeds.
- [scaling-separate-machines](scaling-separate-machines.md): Bottlenecks on hundreds of separate machines.
- [scaling-one-machine](scaling-one-machine.md): 1,000 workers on one machine.
- [measurements-0.2.0](measurements-0.2.0.md): All benchmark tables of release 0.2.0.
- [measurements-0.3.0](measurements-0.3.0.md): The headline figures of release 0.3.0.
- [performance-0.5.0](performance-0.5.0.md): The figures that releases 0.4.0 to 0.5.0 have measured.
- [performance-0.3.0](performance-0.3.0.md): All figures of the manual of release 0.3.0.
- [small-clusters-0.4.0](small-clusters-0.4.0.md): Times and peak memory of sorts on 8 and 16 workers.
- [comparison-0.3.0-0.4.0](comparison-0.3.0-0.4.0.md): Wall time and CPU time of healthy sorts, alternating between the two releases.
- [comparison-0.4.0-0.4.1](comparison-0.4.0-0.4.1.md): The ordinary night on both releases, alternately, and a regression that the comparison found.
- [comparison-0.4.1-0.5.0](comparison-0.4.1-0.5.0.md): What the fixes after 0.4.1 cost.
- [comparison-0.5.0-0.6.0](comparison-0.5.0-0.6.0.md): The main job on three versions, one machine against its limits, and the time of every command.

## Tests and checks

- [coordinator-simulation](coordinator-simulation.md): Simulating the coordinator under faults.
- [round-simulation](round-simulation.md): Simulating the workers' part of a round. **Partly removed.** Epochs, adoption and stealing have been removed.
- [chaos-testing](chaos-testing.md): Real clusters with concurrent clients under random faults.
- [nights-under-faults](nights-under-faults.md): The nightly script under faults.
- [power-loss-tests](power-loss-tests.md): Testing that every necessary sync is there.
- [power-loss-check-0.4.0](power-loss-check-0.4.0.md): Power loss on six machines, with parity, merges, repair and exports.
- [power-loss-and-upgrade-0.4.1](power-loss-and-upgrade-0.4.1.md): Power loss in continued partitions and redirected imports, upgrades and downgrades, and why the protocol version stays 4.
- [separate-machine-faults](separate-machine-faults.md): Network partitions and power loss on separate machines.
- [known-issues-and-strict-failures](known-issues-and-strict-failures.md): Strict expected failures, and the known issues that were ended.
- [check-of-changed-tests](check-of-changed-tests.md): Whether the tests that changed with these features are as strict as before.
- [check-of-changed-tests-2](check-of-changed-tests-2.md): The same question for the tests that changed with joins and packed columns, and the failures of the first whole CI run.
- [flaky-tests](flaky-tests.md): The causes of tests that failed only sometimes.
- [operator-check](operator-check.md): Following the manual as a new operator.
- [operator-check-0.3.0](operator-check-0.3.0.md): An upgrade to 0.3.0 and a week of nights, by the manual alone.
- [independent-check-0.3.0](independent-check-0.3.0.md): A check of the promises of 0.3.0 with separate tools.
- [independent-check-0.4.0](independent-check-0.4.0.md): A check of the promises of 0.4.0 under combined features and faults.
- [independent-check-0.4.1](independent-check-0.4.1.md): Bugs under combined faults, and a second reading of the changed tests.
- [independent-checks-0.4.0](independent-checks-0.4.0.md): A first reading of the manual, two upgrades from 0.3.0, and three weeks of nights.
- [check-of-compatibility](check-of-compatibility.md): Data of 0.5.0 after lost workers, exports and tokens through failovers, and the tarball.
- [check-of-exports-and-job-ids](check-of-exports-and-job-ids.md): What a second reading of the replaced tests found.
- [check-of-joins-and-parquet](check-of-joins-and-parquet.md): Joins and Parquet input against DuckDB, and a cleanup that deleted a replaced export.
- [second-check-of-libraries](second-check-of-libraries.md): Imports and exports under faults, the Parquet writer, libcurl and Linux 6.1; a late cleanup that deleted an export, and absent keys taken for 0.
- [second-check-of-fixes](second-check-of-fixes.md): The last fixes and the faster sort against an independent one; two stalled steps of an S3 export that damaged a later replacement.
- [second-check-of-tokens-and-failovers](second-check-of-tokens-and-failovers.md): Tokens through failovers and restores, and divided exports; two ways in which a replaced catalog accepted old tokens.
- [second-check-of-sorts](second-check-of-sorts.md): Sorts and joins against NumPy under power losses, network partitions and full disks.
- [check-of-sorts-and-buckets](check-of-sorts-and-buckets.md): Both exchanges and `sort-file` against NumPy under faults, and the frame codec on corrupt input.

## The code

- [contradictions-and-exceptions](contradictions-and-exceptions.md): Contradictions in the manual of 0.4.1, and its exceptions to the promises.
- [design-review](design-review.md): Duplicated and unused code.
- [data-path-review-0.4.0](data-path-review-0.4.0.md): A reading of the changes of 0.4.0 to the worker, storage, sort, exchange and I/O layers.
- [restructuring](restructuring.md): Whether dividing the code into layers changed its speed.
- [thread-safety-annotations](thread-safety-annotations.md): Having the compiler check locks.
- [build-and-ci-time](build-and-ci-time.md): The time of the build and of CI.

## Bugs

[bugs/](bugs/README.md) has one entry for each bug of release 0.4.1, and [five faults of 0.5.0](bugs/faults-of-0.5.0.md).
