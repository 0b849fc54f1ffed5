# A second reading of the replaced tests

[Export generations](export-generations.md), [job IDs](job-ids.md) and [listed tokens](listed-tokens.md) replaced many fault tests. Two readers, which are
models that had written none of this, compared each removed test with its successor, and tried the product by its manual. They reproduced every finding below.

| Finding | Cure |
| --- | --- |
| The deletion of a generation unlinked a user's files in its container, which is `..` from inside the export | Only the control entries are deleted |
| `cp -r` copies the link, and `unexport` of that "copy" deleted the original | A second link selects nothing, and the job is refused |
| A first export moved a subdirectory such as `_day`, with an export or imported files in it | A plain directory with a subdirectory is refused |
| A repeated export took older files for unchanged, because it looked only for newer times | The marker has fingerprints of the times again |
| A repeated export without its dataset succeeded without a look at its files | An attempt that only checks them |
| A repeated import that had waited for a merge replaced the merged dataset | It is outdated, as at its submission |
| A merge ran twice under an `ID.2` of 0.5.0 whose attempts had all been cancelled | Later attempts inherit those numbers. This has no test, because it needs another stored catalog |
| A token that was revoked during a return to 0.5.0 was valid after the next upgrade | The catalog has format version 2, which 0.5.0 refuses |

Three lesser findings are now [known issues](../docs/known-issues.md): a correction that only a failed attempt has seen, a new worker that joins a replaced catalog,
and `unexport --older-than` beside a queued export.

The fourth and the seventh had been covered by tests that were removed with their mechanism, although their promise had stayed. The lesson is to port a test by its
promise before its mechanism is deleted.
