# Fencing an export

## Problem

An export writes into users' directories, where no catalog decides what is visible. Release 0.2.0 had three faults there.

- A worker that was paused with a `prepare` task ran it after the job had finished without it. On a shared root it found a
  marker with its own job ID, took it for an earlier attempt, and deleted the export.
- A worker that died after its own files were written was noticed only in the marker step, when the others had written
  theirs. The job failed under `_SUCCESS` markers.
- The check for a refusal and the deletion of leftovers were one step, so one worker deleted while another refused.

## Options

| Option | Why not |
| --- | --- |
| The worker checks a lease, or a token in the directory, before each change | A process can be paused between the check and the system call. It only makes the window smaller |
| `flock` on the directory | A paused worker keeps the lock, and the export waits for it |
| A directory for each attempt, renamed at the end | Atomic on one file system only. It also replaces the user's directory, which may be a mount point or have an ACL |
| Attempt numbers in the file names | Stale files are then harmless only to consumers that read `file_names`, and most use `part-*` |
| **Every change is a rename through the attempt's own staging directory** | Chosen |

The kernel resolves both paths of a rename when it executes it. Once a later attempt has removed the staging directory, the
stale task can neither publish (rename out) nor delete (rename in, then unlink), wherever it was paused. Only the creation of
the staging directory is unfenced. Each attempt creates its own and then looks for others, as in Dekker's algorithm: the
earlier one sees the later one, or the later one removes the earlier one's directory.

Attempts are ordered by one counter in the catalog, which never falls behind the clock in milliseconds, so that the order
survives a restored catalog. The pair of leader revision and a local counter would have needed no stored state, but etcd's
revisions restart after a restore. `_INCOMPLETE` carries the number too: without that, a late cleanup for an old job could
not tell that a newer job had failed in the directory.

## Markers on several machines

No protocol makes markers on several disks appear at once. What we can have:

- `publish` is a step of its own, so a marker is written only after every worker has just confirmed its files under their final
  names. A worker lost before that costs a new attempt, and no marker has existed.
- A worker lost between the two steps may leave a marker of the old attempt. We first wanted to wait for it, or to call the
  export complete, since its files are all synced. But they are then on a dead machine. The job starts over instead, and the
  marker's `attempt` tells a consumer which one counts.
- The same happens, with a much longer window, when a worker is down during the rerun of a corrected night: it keeps a whole
  stale export. So the catalog keeps a cleanup task for every worker that did not finish the last attempt, and runs it when the
  worker registers. The cleanup of a failed or cancelled job is the same mechanism. A restored catalog drops these tasks, because
  a job that was running in the backup may have succeeded later.

A lost worker still costs a whole new attempt. Keeping the others' staged files would save up to one export time in a rare case,
and would need a record of which files each attempt may keep.

## Full disks

We planned to choose roots by `statvfs`. Each file is preallocated, so a full disk fails at once anyway, and giving the file to
another root also covers quotas, read-only mounts and write errors. A worker with no root left is read by its peers in the next attempt.

## The leader revision

Workers now store the highest revision on each disk. The alternative needed no file: a leader answers a restarted worker only
after a guarded write to etcd. That costs one commit per registration, a thousand when a cluster starts. The stored revision broke the
documented recovery from an etcd snapshot ("restart the workers"), so a worker reports it when it registers. A leader that is behind
commits a new catalog ID: if it was deposed the commit fails, and otherwise the workers accept it.
