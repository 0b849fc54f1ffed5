# D-3: Exports, unexport and get destroy imported files

## Found by

Independent testing by models: connectors and leads.

## How it showed

An imported dataset became unreadable after an export's retry or rollback, after `rm` and `unexport` during a sort, and
after a slow `get`.

## Cause

- A retry was not treated as a job that deletes, neither for a worker that is down nor by the scheduler.
- A rollback runs after its job has ended, beside the next import.
- The checks left out datasets that had lost their name but still had a reader.
- `get` checked only before the download.

## Fix

A retry counts as a replacement in both places. An import waits for a pending rollback, and lists again
([D-1](d-1-deferred-cleanup.md)). Both checks cover all datasets, and `get` repeats its check before the rename. The
paths of a down worker are also compared with the directory as the other workers have resolved it, because a symbolic
link hid them. A tester then showed that a live worker can have imported from a down worker's root, so the paths of all
workers are compared.

## Cost

`unexport` is refused until the last reader of a removed dataset has ended. An import that commits between the last
check of `get` and its rename is still not noticed.

## Tests

`test_export_ownership.py`: the tests with `import` in their names. `test_export_roots.py`:
`test_import_waits_until_a_cancelled_replacement_has_restored_the_export`.
