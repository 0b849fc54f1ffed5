# D-2: A retry deletes the confirmed export first

## Found by

Independent testing by models: connectors and history.

## How it showed

A rerun under `--retry-failed` while a worker was down deleted the confirmed export, and then failed or was cancelled. A
cancelled `--replace` did the same if the coordinator had forgotten the earlier job with its ID.

## Cause

Only the mode `replace` made a backup. An unsuccessful export was recognized by its job ID, which can be reused, and an
own export by parsing that ID.

## Fix

- Every export keeps a confirmed export until the step `retire`, which makes the backup.
- The ledger lists unsuccessful attempts by number. It adds one only just before `retire`, so a catalog from before that
  moment takes its `_SUCCESS` for confirmed.
- The marker stores `requested_job_id`, which a retry compares for equality.

## Cost

A retry needs room for both exports, and hard links. Every export has one more commit, and a first export one more round
trip.

## Tests

`test_export_ownership.py`: `test_cancelled_retry_keeps_the_confirmed_export`,
`test_cancelled_replacement_with_a_forgotten_job_id_keeps_the_confirmed_export`,
`test_retry_leaves_the_export_of_a_job_whose_id_resembles_an_attempt`. `ExportLedgerTest`.
