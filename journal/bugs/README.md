# Bugs of release 0.4.1

Each entry has one bug, of that release or of a fix after it. [comparison-0.4.1-0.5.0](../comparison-0.4.1-0.5.0.md) has what the
fixes cost, and [contradictions-and-exceptions](../contradictions-and-exceptions.md) how conflicting promises were settled.

- [A-1: A recovery round published wrong parity and corrupt records](a-1-stripe-overflow.md)
- [A-2: A merge committed a history without rack protection after a rack had rebooted](a-2-rack-reboot.md)
- [A-3: A worker that was cut off in the merge failed the sort](a-3-isolated-worker.md)
- [A-4: An admitted sort ran out of space after a loss or a preemption](a-4-space-after-loss.md)
- [A-5: A later round needed more memory than it had](a-5-recovery-memory.md)
- [A-6: An empty partition had no worker](a-6-empty-partition.md)
- [A-7: A sort was refused during an upload instead of queued](a-7-refused-beside-put.md)
- [B-1: A repair committed a stale manifest](b-1-stale-repair.md)
- [B-2: `nodes retire` ignored an unfinished `put`](b-2-retire-unfinished-put.md)
- [B-3: A backup of an empty catalog replaced a good backup](b-3-backup-overwritten.md)
- [B-4: A token prefix that is not UTF-8 made the catalog unloadable](b-4-invalid-utf-8-in-catalog.md)
- [B-5: After an etcd snapshot, finished jobs ran again and deleted their results](b-5-etcd-snapshot.md)
- [B-6: The files of a moved disk were deleted as surplus](b-6-moved-disk.md)
- [B-7: Missing files and a dead ext4 disk stayed healthy](b-7-missing-files.md)
- [B-8: Deleted copies were listed as replicas again](b-8-deleted-copies-listed.md)
- [B-9: Two replicas in one failure domain counted as healthy](b-9-one-failure-domain.md)
- [B-10: Both replicas stayed in one rack](b-10-one-rack.md)
- [B-11: A scrub succeeded without checking or repairing everything](b-11-incomplete-scrub.md)
- [B-12: One dataset or a queued scrub stopped all repairs](b-12-blocked-repairs.md)
- [B-13: A worker was `drained` although it was still needed](b-13-drained-too-early.md)
- [B-14: Intact replicas stayed marked as bad](b-14-intact-replicas-marked.md)
- [C-1: a slow put overwrote later, confirmed jobs](c-1-put-undoes-later-jobs.md)
- [C-2: a waiting job overwrote a later put](c-2-waiting-job-undoes-put.md)
- [C-3: a waiting job read an older generation](c-3-waiting-job-reads-old-input.md)
- [C-4: two puts with one ID and different records both exited with 0](c-4-put-confirms-other-records.md)
- [C-5: an ID such as `history.20270108` counted as an attempt of `history`](c-5-dotted-job-id.md)
- [C-6: a merge ran twice, and a failover forgot the latest job](c-6-merge-runs-twice.md)
- [C-7: a repeated job ignored an unfinished writer of its input](c-7-repeated-job-ignores-writer.md)
- [C-8: `rm` exited with 0, but the dataset stayed](c-8-rm-removes-nothing.md)
- [C-9: `--retry-failed` with other arguments replaced a good dataset](c-9-retry-with-other-arguments.md)
- [C-10: `DELETE` ignored a `dataset_id` in its body](c-10-delete-ignores-body.md)
- [C-11: a client exited with 1, 2 or 6 although its job took effect](c-11-false-exit-codes.md)
- [C-12: `expire` reported no removal after a lost reply](c-12-expire-after-lost-reply.md)
- [C-13: a job did not wait for an input that was being created](c-13-input-being-created.md)
- [D-1: A deferred cleanup deletes a renamed export or imported files](d-1-deferred-cleanup.md)
- [D-2: A retry deletes the confirmed export first](d-2-retry-without-backup.md)
- [D-3: Exports, unexport and get destroy imported files](d-3-imported-files-deleted.md)
- [D-4: Users' files are deleted because of their names](d-4-foreign-files.md)
- [D-5: An unreadable directory or an unmounted disk hides exports](d-5-unreadable-root.md)
- [D-6: A confirmed export has old files under its new marker](d-6-old-files-under-new-marker.md)
- [D-7: An import omits files and exits with 0](d-7-import-omits-files.md)
- [D-8: An import mixes exports, or accepts unfinished or differing input](d-8-mixed-input.md)
- [D-9: unexport reports another outcome than it has](d-9-unexport-outcome.md)
- [D-10: A rerun needs the import roots](d-10-rerun-needs-import-root.md)
- [D-11: One lost worker fails a shared import, and one full root a replacement](d-11-one-fault-fails-the-job.md)
- [D-12: A rollback leaves a marker or staged files](d-12-export-leftovers.md)
- [E-1: `nodes remove` during a sort stopped every leader](e-1-removed-worker-stops-leaders.md)
- [E-2: One huge commit or import exhausted the memory of every leader](e-2-huge-sizes.md)
- [E-3: a job that could never fit blocked the queue](e-3-oversized-job-blocks-queue.md)
- [E-4: One really hung disk or root hung reads and failed sorts](e-4-hung-file-systems.md)
- [E-5: A leader that reaches no worker never steps down](e-5-isolated-leader.md)
- [E-6: One Range header kills a coordinator](e-6-range-header.md)
- [E-7: small imports starved `export --replace`](e-7-imports-starve-export.md)
- [E-8: A rolling reboot failed a long `get`](e-8-get-ignores-returned-worker.md)
- [E-9: The timeouts of paused clients, and of a mount's consumers, added up](e-9-timeouts-add-up.md)
- [F-1: A symbolic link leads a limited token to another team's files](f-1-links-leave-prefixes.md)
- [F-2: `get NAME /dev/stdout` added text to the records, or replaced the redirected file](f-2-get-to-dev-stdout.md)
- [F-3: `sort-file` overwrote a file without `--replace`, and took `[x]` for `x`](f-3-sort-file-overwrites.md)
- [F-4: Lines of the wrong length were sorted as garbage](f-4-wrong-line-lengths.md)
- [F-5: `--keys-from` missed or added keys, and `--from=` took the next option](f-5-keys-files.md)
- [F-6: Partitions were in no worker's `.local`, or vanished from an open directory](f-6-partitions-missing-from-local.md)
- [F-7: A revoked or narrowed token keeps access](f-7-revoked-token-keeps-access.md)
- [F-8: Named clients trust the old certificate after a rotation](f-8-old-certificate-trusted.md)
- [F-9: `get` changed the group, ACL and mode of a file that it replaced](f-9-permissions-of-replaced-files.md)
- [F-10: Blocked RDW files, `pzstd` files and V7 archives were sorted as records](f-10-foreign-formats.md)
- [F-11: Lookups rounded their bounds, and trusted a wrong index of large records](f-11-lookup-bounds.md)
- [F-12: A reused thread ID read a replaced generation, and `layout` misplaced a last record](f-12-thread-ids-and-last-lines.md)
- [F-13: Input on a tmpfs that was rewritten through a mapping gave mixed output](f-13-input-changed-through-a-mapping.md)
- [F-14: The audit log lacks a killed worker's reads, and denied connections](f-14-audit-gaps.md)
- [F-15: `get` left a hidden file or failed on a pipe, and an error named no file](f-15-partial-downloads-and-unnamed-files.md)
- [K1: a repeated `import --parity` missed changed input](k1-stale-copied-import.md)
- [K2: Confirmed output did not survive a rack](k2-parity-inside-racks.md)
- [K3: A worker's restart erased its bad blocks](k3-forgotten-bad-blocks.md)
- [K4: Output was confirmed with less protection than requested](k4-reduced-protection.md)
- [K5: A restored backup knows neither later parity nor later datasets](k5-restore-and-later-changes.md)
- [K6: Export cleanups are dropped](k6-dropped-export-cleanups.md)
- [K6: A returning disk kept the files of old deleted datasets](k6-dropped-tombstones.md)
- [K7: A new leader lets a worker with an export be removed](k7-forgotten-export-listing.md)
- [K8: EBCDIC lines and very long lines counted as binary records](k8-unrecognized-text.md)
- [K9: A late loss spread a grouped partition over several workers](k9-scattered-partition.md)
- [K10: Two damaged replicas did not complete each other](k10-two-damaged-replicas.md)
- [K11: `verify --input` cannot tell which record `--unique` has kept](k11-verify-unique.md)
- [K13: Behind saturated uplinks, stalled connections evicted healthy workers](k13-stalled-connections.md)
- [K14: An admitted sort ran out of space after a second loss](k14-second-loss.md)
- [K15: After a healthy worker's eviction, a faulty one failed every round](k15-faulty-worker-kept-in-every-round.md)
- [K16: Healthy workers were lost in bulk under a sudden overload](k16-workers-lost-under-overload.md)
- [K17: A slow first name lookup evicted healthy members](k17-slow-name-lookup.md)
- [K18: Each failover restarted a scrub](k18-restarted-scrubs.md)
- [K19: A slow worker could not be left out on nearly full disks](k19-slow-worker-on-full-disks.md)
- [K20: An import avoids whole workers for one full disk](k20-import-avoids-whole-workers.md)
- [K21: `put` and `get` failed after a pause or a broken connection](k21-transfers-without-retries.md)
- [K22: A really hung disk blocked `open` and `ftruncate` outside its queue](k22-blocking-metadata-calls.md)
- [K23: A rebuilder was not told that a fetch was abandoned](k23-abandoned-fetch.md)
- [K24: Two holders of only copies that cannot reach each other fail the sort](k24-holders-without-a-link.md)
- [K25: The correction of a low uplink rate was lost at a failover](k25-uplink-correction-lost.md)
- [K26: A worker exceeded its `memory` setting](k26-worker-memory.md)
- [K27: The leader's memory has no limit](k27-leader-memory.md)
- [K28: A new worker that died between two markers needed an operator](k28-interrupted-initialization.md)
- [K29: A new leader does not know workers that have just registered](k29-new-leader-knows-no-workers.md)
- [K30: One unrecoverable dataset failed every repair](k30-unrecoverable-dataset.md)
- [K31: A mount's reader cannot be killed behind another process's lookup](k31-unkillable-mount-reader.md)
- [K32: A cancelled export leaves an empty staging directory](k32-late-staging-directory.md)
- [K32: A replaced replica kept its space until `rm`](k32-replaced-replica.md)
- [K34: any writer could take the nightly job's ID](k34-job-id-of-another-client.md)
- [K35: A worker that is cut off honours revoked tokens and ended leases](k35-worker-without-leader.md)
- [K36: A standby without a leader serves its metrics to a revoked token](k36-metrics-for-revoked-token.md)
- [K37: A crash loses the audit event of a change](k37-unaudited-change.md)
- [K38: Peers without credentials occupy connections](k38-anonymous-connections.md)
- [K39: `test_merged_output_is_kept[first]` failed if its fault came late](k39-late-fault-in-a-merge-test.md)
- [K40: Four tests that failed once](k40-tests-that-failed-once.md)
- [A job is admitted on the free space from before a put](admission-on-stale-free-space.md)
- [A repeated API submission without `submission_id` can report an outdated success](api-resubmission-uses-earlier-check.md)
- [A backup replaced a symbolic link](backup-replaces-link.md)
- [One bad sector marked up to 4 MiB as damaged](bad-sector-marks-request.md)
- [A leader whose log blocked stopped the cluster](blocked-log-stops-the-cluster.md)
- [Twelve blocked reads stop all reads of a mount](blocked-reads-stop-mount.md)
- [A cancelled repair leaves an intact partition marked as corrupt](cancelled-rebuild-unavailable.md)
- [A changed imported file on a tmpfs stayed healthy](changed-tmpfs-file-healthy.md)
- [A client at its thread limit hung, or left its `put` running](client-thread-limit.md)
- [`sort-file /dev/fd/5 -` read its own output if descriptor 5 was closed](closed-descriptor-as-input.md)
- [`put NAME -` hung if its stdin was closed](closed-stdin.md)
- [Open: a consumer that compares only `attempt` misses a rollback](consumer-misses-rollback.md)
- [One changed digit in leader.json failed all jobs](corrupt-leader-file.md)
- [One dead connection hung a sort for 10 minutes](dead-data-connection.md)
- [A worker that had died was marked as slow](dead-worker-marked-slow.md)
- [A deadline did not preempt while its job waited for a name](deadline-behind-writer.md)
- [A default `put` kept one copy for good](default-replicas-during-outage.md)
- [A delayed request ran after its client had exited](delayed-request-runs-after-exit.md)
- [A denial after a refused connection exits with 5](denial-after-refused-connection.md)
- [A command exited with 3 although it had taken effect](denied-retry.md)
- [Every rerun exits with 5 if a file server denies the listing of a root](denied-root-listing-fails-rerun.md)
- [A brief lack of descriptors marks intact input as bad](descriptor-limit-marks-replica-bad.md)
- [A deeply dotted TOML key crashes a process](dotted-toml-key.md)
- [With a worker down, a replacement drops rack protection](down-worker-drops-rack-protection.md)
- [A drain during a merge failed it](drain-fails-merge.md)
- [A drain lowered the protection of new datasets](drain-lowers-protection.md)
- [A dry run ignores a token's write prefix and priority](dry-run-ignores-limits.md)
- [An empty catalog revived revoked tokens](empty-catalog-revives-tokens.md)
- [An empty export succeeded without a marker](empty-export-without-marker.md)
- [A worker at its thread limit took 60 s to exit](exit-waits-for-a-call-without-a-thread.md)
- [`unexport --older-than` deleted a new export](export-age-after-clock-correction.md)
- [An export completed a directory in which Spark was writing](export-into-spark-directory.md)
- [A replaced export on down workers, and the modes of an export](export-leftovers-and-modes.md)
- [A queued export undid a later export or unexport](export-order.md)
- [An export that could not fit failed midway](export-without-space.md)
- [One failed `accept()` closed the leader's API for good](failed-accept-closes-the-api.md)
- [A disk that failed during a merge could end the round of every worker](failed-release-cancels-scratch-requests.md)
- [A lost worker and a failover during sampling fail an admitted sort](failover-repeats-admission.md)
- [A sort waits for a hung disk if the disk of the other replica is stalled](fetch-from-a-stalled-disk.md)
- [`put NAME /dev/stdin` hung on a FIFO whose writer had finished](fifo-on-stdin.md)
- [A file that was finished during a registration stayed](file-after-registration.md)
- [`generate --parity` fails beside another job's reservation](generate-reserves-no-parity.md)
- [A `get` lost its lease while its FIFO had no reader](get-loses-lease-at-fifo.md)
- [A generation that a reader still held was never repaired](held-generation-not-repaired.md)
- [An import duplicates or omits files](import-selects-wrong-files.md)
- [Imported files did not follow their disks](imports-on-reordered-disks.md)
- [One bad block beside wrong parity cost a partition](intact-blocks-rebuilt.md)
- [`nodes retire` ended only 15 s after an interrupt](interrupt-delays-retirement.md)
- [An interrupted unexport leaves its staging directory](interrupted-removal.md)
- [An isolated worker fails a shared import with parity](isolated-worker-fails-import.md)
- [A job that lacked space waited for a put that was queued behind it](job-waits-for-a-put-behind-it.md)
- [A repair wrote key indexes to full disks](key-index-on-full-disk.md)
- [The rerun of a killed `catalog restore` was refused](killed-restore-refused.md)
- [A slow holder let a returning worker delete a part that had just been restored](late-inspection-outdates-answers.md)
- [A missed deadline fires no alert](late-job-alert.md)
- [A leftover next/token gives a client an invalid token](leftover-next-token.md)
- [Four defects at the limits of `get` and `sort-file`](limits-of-get-and-sort-file.md)
- [A cycle of symbolic links outside the import roots crashed a worker](link-cycle-crashes-worker.md)
- [A job ID of 200 bytes could not be retried](long-job-id-not-retried.md)
- [A commit stores megabytes of skipped paths](long-skipped-paths.md)
- [A lookup of many keys failed in a rolling reboot, and stalled on a silent worker](lookup-and-lost-workers.md)
- [The lookup of an imported file shows unreadable datasets](lookup-shows-unreadable-datasets.md)
- [Without a leader, eight lookups delay the opening of files in an open dataset directory](lookups-block-mount-opens.md)
- [Without a leader, 32 lookups stopped all reads of a mount](lookups-block-mount-reads.md)
- [One holder with a lost root blocked a missed `unexport --older-than`](lost-root-blocks-deferred-removal.md)
- [Many files near the memory limit: a refused export, and a sort that hangs](many-files-near-memory-limit.md)
- [A dataset stayed unavailable after its file had returned](mark-outlasts-open-failure.md)
- [A rerun that had waited for memory exited with 0 and the old records](memory-wait-hides-correction.md)
- [Eight reruns that wait for memory stop the reads of their root, and can fail a sort](memory-waits-block-root.md)
- [A removal that 0.4.1 has deferred deletes another export or imported files](migrated-removal-deletes-export.md)
- [A misdirected write passed all checksums](misdirected-sector.md)
- [A handled signal hid a dataset from a caller outside the mount's PID namespace](mount-in-pid-namespace.md)
- [The unit `pipesort-mount` did not restart after a kill](mount-unit-restart.md)
- [No repair started while the queue was full](no-repair-with-full-queue.md)
- [The API took a null for an omitted value](null-in-request.md)
- [An etcd member that was down during a restore brought back the old catalog](old-etcd-member-after-restore.md)
- [An import took one file twice through two mounts of one host](one-file-through-two-mounts.md)
- [A sort kept the worker whose outgoing packets were lost](one-way-cut-restarts-rounds.md)
- [A repair without room for parity deleted the original files](originals-deleted-without-parity.md)
- [A dataset that was written during an outage in a large rack lost its rack protection](outage-in-a-large-rack-drops-protection.md)
- [Two runs of one rollback destroyed the export that they restored](overlapping-rollbacks.md)
- [An overloaded worker counts as down after a failover from a paused leader](overloaded-worker-misses-failover.md)
- [The parity of a load on unequal racks exceeds its reservation](parity-of-unequal-racks-exceeds-reservation.md)
- [A sort behind a queued writer of its input is validated with the default key](pending-input-default-key.md)
- [A scrub that deadlines kept preempting blocked the automatic repair](preempted-scrub-blocks-repair.md)
- [One root without search permission failed every export](private-export-root.md)
- [A put never used a worker again after one failed call](put-ignores-returned-worker.md)
- [A failover refused a running put while a worker was down](put-refused-after-failover.md)
- [Open: a rebuild beside two hung disks](rack-and-admission-residues.md)
- [Two stalled disks beside a lost worker failed a sort](rebuild-from-stalled-disks.md)
- [Rebuilds always chose the disk that refused them](rebuild-on-unwritable-disk.md)
- [A rebuild waits for one hung disk although another has recovered](rebuild-waits-for-hung-disk.md)
- [A repeated put kept old records that end with their own CRC-32](records-with-own-crc.md)
- [A root that recovers during a rerun's wait for memory still counts as hung](recovered-root-stays-hung.md)
- [`unexport . --older-than` did not forget an export that was gone](removal-by-age-forgets-nothing.md)
- [A sort did not notice the return of its removed imported input](removed-import-not-checked.md)
- [A repair forgot the mirrors below a missing root](repair-forgets-mirrors.md)
- [A repair failed for space although workers had room](repair-ignores-distant-free-worker.md)
- [A repair chose disks that another job had reserved](repair-ignores-reservations.md)
- [Repeated jobs reported a success that no longer held](repeated-job-reports-stale-success.md)
- [A repeated `put` replaced its dataset without the records of its stream](repeated-put-drops-stream.md)
- [A replaced machine displaces its live replacement](replaced-machine-displaces-replacement.md)
- [A rerun under the ID of an attempt dropped the requested ID](rerun-drops-other-job-id.md)
- [A rerun during the cleanup replaced an import by the remaining files](rerun-during-input-removal.md)
- [A repeated `import --parity` exited with 0 although its listing had failed](rerun-ignores-listing-error.md)
- [A repeated import of many files exits with 5 while a sort runs](rerun-waits-for-memory.md)
- [A reservation does not cover a lost failure domain](reservation-ignores-domains.md)
- [A request on a reset connection was audited without its address](reset-connection-has-no-audit-address.md)
- [A restore in place was deleted beside a staging directory](restore-beside-staging-directory.md)
- [A restore deleted a replaced dataset that a mount had open](restore-drops-leases.md)
- [A catalog restore destroyed datasets whose moved files a worker was still deleting](restore-during-a-pending-discard.md)
- [A restore forgets the removal that a down worker has missed](restore-forgets-deferred-unexport.md)
- [After a restore, import omits a newer worker that is down](restore-forgets-newer-worker.md)
- [The restore runbook fails after the replacement of two etcd members](restore-runbook-after-member-replacement.md)
- [A restored catalog adopts the workers of another cluster](restored-catalog-adopts-foreign-workers.md)
- [After a restore, running workers refused to repair a dataset that they had deleted](restored-dataset-stays-deleted.md)
- [A returning worker deletes a restored copy of an export](restored-export-copy-deleted.md)
- [`nodes retire` lowers the protection of a mirrored import](retire-drops-mirror.md)
- [`nodes retire` fails with thousands of datasets](retire-exceeds-request-size.md)
- [`nodes retire` fails for a loss on another worker](retire-fails-for-loss-elsewhere.md)
- [A data file without checksums was never deleted](retire-leaves-file-without-checksums.md)
- [A retirement left the files of a directory that the worker cannot enter](retire-misses-unreadable-directory.md)
- [The old files of a returned worker replaced an import](returned-worker-outdates-import.md)
- [An open root of a mount never listed a later dataset](rewound-mount-root.md)
- [A rollback needed a free block](rollback-on-full-root.md)
- [A rotation as root stops the services](rotation-as-root.md)
- [A sort deadlocked in its sample](sample-waits-for-missing-buffers.md)
- [Each bad block that a scrub found restarted it](scrub-restarted-by-own-findings.md)
- [The second replicas of `put --parity` took the space of the parity](second-replicas-take-parity-space.md)
- [A host with several workers turned off rack protection](shared-host-disables-rack-protection.md)
- [`nodes retire` took readers from a shared import](shared-import-loses-readers.md)
- [A shared import got no new reader after `nodes remove`](shared-import-loses-removed-reader.md)
- [A shared root keeps a removed export after its outage](shared-root-keeps-removed-export.md)
- [A listing of over 60 s makes every rerun exit with 5](slow-check-fails-every-rerun.md)
- [A small merge committed a history without rack protection](small-merge-without-rack-protection.md)
- [A small sort put both replicas into one rack](small-sort-replicas-in-one-rack.md)
- [An import omits a worker that is newer than a restored etcd snapshot](snapshot-omits-new-worker.md)
- [A job that waits for space loses its precedence](space-wait-loses-precedence.md)
- [A replica that a scrub had rewritten failed its next read](stale-checksums-after-repair.md)
- [A sort could wait for a hung disk, although its input had a second replica](stale-order-of-slow-disks.md)
- [A standby exited if it won an election while its credential files were being replaced](standby-exits-during-credential-replacement.md)
- [A worker with an import root on a dead disk could not start](start-with-dead-root.md)
- [`put NAME /dev/stdin` read a header that the shell had consumed](stdin-path-rereads-header.md)
- [The return of a worker makes the others exceed their `memory`](surplus-confirmations-exceed-memory.md)
- [Commands print another client's terminal escape codes](terminal-escape-codes.md)
- [A sort ran out of space on failure domains of unequal size](unequal-domains-exceed-reservation.md)
- [`unexport --older-than` left a deep export, and exited with 0](unexport-misses-deep-export.md)
- [An import checked the mounts of the wrong roots](unmounted-root-behind-link.md)
- [A command that had taken effect exited with 1 if stdout was full](unprintable-result.md)
- [A rebuild from wrong parity deleted the intact originals](unverified-rebuild-deletes-original.md)
- [Three checks refused valid input that 0.4.1 accepts](valid-input-is-refused.md)
- [An export that waited for its input delayed all others](waiting-export-blocks-others.md)
- [One worker that could not create threads failed every sort](worker-without-threads.md)
- [`/dev/fd/N` of a file that was just written was refused](written-descriptor-refused.md)
