# Check of compatibility, exports, job IDs and tokens

## Promises

- Datasets, backups, exports, job IDs and tokens of 0.5.0 stay valid, and its documented commands work.
- An export is complete or absent, and a failed replacement keeps the old one.
- A repeated job ID returns the job's outcome, and a revoked token stays revoked, through failovers and restores.
- A replacement keeps the rack protection of its predecessor.
- The README's example and the nightly script work from the tarball.

## Method and results

A Python program made the records, sorted them itself, and compared all bytes of each `get` and export.

| Case | Result |
| --- | --- |
| A build of 0.5.0 wrote six datasets with parity, with `--unique` and with records that end with their own CRC-32. This ran on 10 workers, on 12 in four racks, and with a restore of its backup | After the upgrade, `get` and `verify --input` passed without two workers. They passed again after a repair, a scrub and the loss of two more |
| The same clusters: job IDs, an export, a valid and a revoked token | Repeated jobs published nothing, and the export was replaced. The revoked token was refused, and after the restore both were |
| The options in the help of 0.5.0's commands | All still exist |
| 12 `export --replace` of a named client, each with a killed leader. Four were cancelled, and four also lost a worker | The export matched each exit code, a repetition gave the same code, and a revoked token was refused each time |
| Replacements on racks of 8 and 2 workers, with a restore between them, and then the loss of the large rack | All three datasets were read whole |
| The README's example and the nightly script, with late, repeated and corrected input | The documented output and exit codes |

## Findings

**A late cleanup deleted the old export in a bucket (fixed).** Every worker cleans up a failed attempt, and one that was down does
so on its return. Without `_SUCCESS`, it assumed that this attempt had begun to delete the old objects, and deleted the rest. But
a later replacement also deletes `_SUCCESS`, before it completes its uploads. If that one then failed or was cancelled, its rollback
restored a `_SUCCESS` without objects. A cleanup now [deletes no replaced object](check-of-joins-and-parquet.md#fixed).

**Named clients wait after the loss of most workers and a failover ([fixed](tokens-after-a-failover.md) if etcd keeps running).** With 2 of 10 workers left, a named client's `ls`
exited with 5 after 60 s, although the datasets were readable. That state cannot be told from a restored etcd volume whose
revocation only the missing workers know. After `nodes remove` of six workers, the client read all datasets.

**The deployment guide named only the paths of the `.deb` (fixed).** Eleven links of the packaged manual lead to `journal/`,
`proto/` and `packaging/`, and work only in a checkout.

## Not checked

A real object store, mounts of old datasets, the `.deb`, `make demo`, and old datasets of more than 12 MB. Releases before 0.5.0
were checked only by the tests on their stored data. Restored etcd volumes were checked only by reading the code and its tests.
