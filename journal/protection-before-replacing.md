# Protection of output that replaces a dataset

**Problem.** After a lost worker, a sort published output that survived one more loss, and left the second to a repair. With `sort h h --replace` the
same commit deleted the only other copy of the records, which had survived two. If the repair then waited in the queue, two lost workers destroyed the history.

| Option | Verdict |
| --- | --- |
| Keep the old generation until the repair has ended | It has no name, and lacks tonight's records, so it would also need a rollback command. It holds a history's space for an unknown time |
| Encode fully before every commit | The main job would pay for it after each lost machine, although its input still exists |
| Encode fully only if the commit replaces a dataset | Chosen |

Comparing with the old dataset's *current* tolerance was the first attempt on paper, and is too weak. While a worker restarts, the old generation
survives one loss, and a minute later two again. The new one would stay at one. So the encoding aims at full protection whenever something is replaced,
and the current tolerance decides only whether the job must fail when that cannot be reached. At first it counted replicas on draining
workers, and so failed every replacement on two workers of which one was draining; `test_reruns.py` found that. The operator has given those replicas up.

The same check closes two ways in which units were published without any parity: a holder that was lost during the encoding was dropped without
another attempt, and four failed encodings ended in `dataset_degraded`. The check now runs last, on the manifest that is published. A failure starts the
step over, and the eighth fails the job. That can fail a sort whose records are all on disk, but only if no two live domains can exchange a unit.

`test_output_that_replaces_a_dataset_has_full_protection_at_its_commit` fails on de27841 with `parity_reduced`.

Not covered: output whose parity stays inside the racks replaces a dataset that survived a whole rack, until the repair has encoded it across racks.
