# K7: A new leader lets a worker with an export be removed

## Found by

A reading of the journal, the manual and the code.

## How it showed

After a failover, `nodes remove` accepted a stopped, draining worker that held a part of an export.

## Cause

The worker's listing was kept only in memory.

## Fix

The export ledger stores the last listing of each draining worker. A worker that has died undrained cannot be asked, so
each export also commits which workers have its directories.

## Cost

One commit when a listing changes. One catalog key for each export, until it is replaced or removed. If it was deleted by
hand, its dead holders need `--force` until `unexport . --older-than` has covered it. Exports of 0.4.1 have no such key.

## Tests

`test_export_roots.py`: `test_new_leader_knows_that_a_stopped_worker_holds_an_export`,
`test_worker_that_has_died_with_an_export_is_removed_only_by_force`.
