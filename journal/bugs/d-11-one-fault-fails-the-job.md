# D-11: One lost worker fails a shared import, and one full root a replacement

## Found by

Independent testing by models: connectors.

## How it showed

`import --shared` exited with 1 if a worker died during the listing, or during the copies of `--replicas 2`. `export
--replace` failed eight times on one full root of six.

## Cause

The listing needed every answer, and each piece had one reader. A root with `_SUCCESS` could not be skipped.

## Fix

A shared import lists again, and gives a piece another reader. A root that cannot be claimed is skipped like a missing
one, and the ledger removes its old files after the job.

## Rejected and failed attempts

The first version left the backups on that worker's other roots, which the new test found.

## Cost

The old files of a skipped root stay under their lower `attempt` until they can be removed.

## Tests

`test_import_completeness.py`: `test_shared_import_survives_a_lost_worker`. `test_export_roots.py`:
`test_replacement_skips_a_full_root`.
