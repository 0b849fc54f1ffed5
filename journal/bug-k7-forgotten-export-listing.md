# K7: A new leader lets a worker with an export be removed

## Found by

A reading of the journal, the manual and the code.

## How it showed

After a failover, `nodes remove` accepted a stopped, draining worker that held a part of an export.

## Cause

The worker's listing was kept only in memory.

## Fix

The export ledger stores the last listing of each draining worker.

## Cost

One commit when a listing changes. A worker that was never asked, because it died before its drain, is still removed
without `--force`.

## Tests

`test_export_roots.py`: `test_new_leader_knows_that_a_stopped_worker_holds_an_export`.
