# A catalog restore destroyed datasets whose moved files a worker was still deleting

**Found by.** An independent tester of the operator's tools, which is a model. Release 0.4.1 has it too.

**Symptom.** A backup from before a drain was restored while the drained worker's slow or frozen disk was deleting its originals.
Six or seven of seven datasets were lost, with all workers up.

**Cause.** The previous leader's discards were still queued, and their files passed the new leader's confirmation. Its manifests
listed those originals, so it discarded the moved copies. Then the queued discards deleted the originals.

**Fix.** From the arrival of a discard until its end, its files cannot be opened, unless they are written again. To a leader they
look as on a fast disk: the confirmation fails, and it lists the moved copies. That also covers an ordinary failover.

They stay in the inventory, so that `nodes retire` waits for their deletion after a failover too. Dropping the queued discards at
a new catalog ID would have missed the failover. A queued publication needs no such mark, since it deletes no file that any
manifest of that time has listed.

**Cost.** A map entry for each file that awaits its deletion.

**Tests.** `DatasetCommandsTest`. The tester's script passes with the fix, with parity and with one replica.

**After a failover.** The same tester showed that a new leader listed such files again when it had lost another worker. 51 of 60
datasets then stayed `healthy` with one copy. With the fix, the leader still lists them, but their confirmation fails.
That script passes too, with small and with large datasets.

## Deleted replicas stayed healthy after the restore

**Found by.** An independent tester of the fix, which is a model.

**Symptom.** If the holder of the moved copies was down, or after `rm`, the restored datasets stayed `healthy` with one copy or none.

**Cause.** The inventory listed the files of pending commands, and nothing reported their deletion. Only a surplus replica
made the leader confirm them.

**Fix.** When a disk has applied the last command of a previous catalog, the worker sends its inventory again, as for a disk that
returns. It does so only if that disk has applied a command since the registration. A failover sends none.

**Cost.** After a restore, one more inventory for each such disk.

**Open.** The files count in `ls` until their disk has applied all of those commands, which is an expected failure.
Omitting them from the inventory would let `nodes retire` end before their deletion.

**Tests.** test_restore_with_pending_commands.py, and `InventoryIsRepeatedOnlyForAnUnreportedCommandOfAnotherCatalog`.
