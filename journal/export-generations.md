# Exports as immutable generations

## Problem

Up to release 0.5.0 an export wrote its files directly into the user's directory, under names that the next export used again. A
worker that had missed a removal therefore had to decide on its return whether the files it found were still the ones to delete. It
guessed from inode numbers, birth times, the ctime of `_SUCCESS` with a tolerance of 100 ms, and the answers of three peers. A
replacement kept a backup of hard links, and a rollback changed the ctimes on which those guesses rested. The code had 11 steps, and
11 known issues remained, of which two could delete a restored copy or mix two exports in one read.

Managed datasets have none of this, because each has a random ID, one commit and a tombstone.

## Design

Each attempt writes `PARENT/.export-ID/NAME`, and `PARENT/NAME` becomes a symbolic link to it. The catalog has one record for each
generation, with the states `writing`, `committed`, `published`, `abandoned` and `removed`. The job's success, the new state and the
tombstones of the replaced generations are one transaction. Every known worker confirms each cleanup, and the record then goes.

One rule fences stale tasks: every change of the link is a rename out of or into the container `.export-ID`, and the step `inspect`
removes the dead containers before a new one is created. Attempt numbers no longer fence anything. They remain for consumers and for
`--older-than`.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Where is the link? | `DIRECTORY/current` | Rejected: every consumer would have to change its path |
| | `DIRECTORY` itself | Chosen. The price: it cannot be a root or a mount point, and `rm -r` frees nothing |
| Where are the files? | One hidden directory for each root | Deletion by ID needs no path. But a volume below the root would get no files, the parent's permissions would not apply, and moving the parent would break the link |
| | `.NAME.export-ID` beside the link | The link for a rollback then lies among the files until the commit, dangling, so that `cp -rL` fails just after the job. Names are also limited to 230 bytes |
| | `.export-ID/NAME` beside the link | Chosen. Consumers see only records and the marker, and a token's prefix applies to the path without its container |
| When does the link change? | After the commit | No rollback is needed. But the job cannot end with its commit, and a worker that is lost in between fails a job whose old export is already gone |
| | Before the commit | Chosen. A rollback is one rename of a link that `prepare` has copied, and needs no space |
| What does a request select? | The catalog's records with the same spelling | Wrong: after `current -> 2027` has become `current -> 2028`, it deletes the export of 2027. After `mv night archive`, it deletes the archive |
| | What the workers find under the resolved path, and the records of that path that nobody finds | Chosen. A generation that the catalog lacks, as after a restore, is adopted and gets a tombstone like any other |
| Who deletes a plain export of an earlier release? | The garbage collector, by the marker's attempt | Rejected: a restored copy has the same marker, which was the original problem |
| | Only a worker that has found it during the job | Chosen. A worker that is down keeps its part, and the job says so |
| How are jobs ordered? | Guesses about overlapping paths | Deleted |
| | All export jobs in one queue | An export that waits for a sort or a lost worker would block all others |
| | By equal spelling, and the workers refuse an overtaken job | Chosen |

A catalog restore turns `writing` into `published`, because the job may have succeeded later. A new leader abandons the generation of
its predecessor at once, before any worker could reveal a snapshot. So a state that was set before the first registration is marked
provisional, and a restore undoes it too.

## What the tests found

- **The simulation** (`ExportHistoryTest`) passed about 5,000 seeds and failed two. An export without `--replace` saw no link while the
  holders' roots were unmounted, and added a second generation. A holder now counts as inspected only if it could use all its roots.
  After that, 7,000 seeds passed. An earlier seed broke the invariant that every generation has a link, and was lost with a change of the
  random sequence. That invariant was too strict, since a root that misses a step keeps an empty directory, and now covers those with files.
- **The power loss model** lets the two halves of a rename between directories persist independently. The first rollback renamed the only
  copy of the old link, and could lose it. It now renames a second copy, and uses the original only on a full file system.
- **A shared root**: two workers that delete one generation make each other fail, as in the sync of a directory that has just gone. That
  made `inspect` skip a healthy root. The worker now repeats the idempotent removal up to three times.
- A first version sorted a worker's directories by path instead of keeping the order of `export_roots`, which moved files to other roots.

A mounted object store used to fail after two minutes with "Illegal seek". `prepare` now writes two bytes in descending order, and creates
the link, so such a root is refused before any record is read.

## Results

Four workers with two disks each, on tmpfs, on a machine under a load of 60 to 110 on 32 cores. The figures are the jobs' own elapsed
seconds in three alternating runs. Release 0.5.0 was built with `-O2`, and the new code with `-O1`. The noise exceeds every difference.

| Dataset | Job | 0.5.0 | Generations |
| --- | --- | --- | --- |
| 100 kB | `export` | 0.08, 0.07, 0.08 | 0.05, 0.05, 0.09 |
| | `export --replace` | 0.07, 0.06, 0.07 | 0.09, 0.05, 0.11 |
| 1 GB | `export` | 0.40, 0.29, 0.40 | 0.54, 0.24, 0.66 |
| | `export --replace` | 0.33, 0.23, 0.28 | 0.31, 0.23, 1.18 |
| | `unexport` | 0.09, 0.12, 0.09 | 0.12, 0.11, 0.13 |
| 4,000 files | `export` | 0.80, 1.35, 0.95 | 0.76, 0.95, 1.58 |
| 500 exports in one directory, one run | `unexport --older-than 0s` | 1.09 | 1.07 |

The guess that this would delete 1,800 lines was wrong. The files with "export" in their names went from 3,162 lines to about 2,860. The
ledger, the identities and the backups are gone, but that guess had also dropped what the manual promises: that a user's files survive, that
a renamed export stays, that plain exports can be replaced and rolled back, and that a repeated job notices a damaged file. The gain is that
no deletion depends on a timestamp or a peer any more. Eleven known issues have ended.
