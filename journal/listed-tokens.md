# Listed tokens, and one catalog for each worker

## Problem

Up to release 0.5.0, a token was created without the cluster, carried its creation time, and was valid unless the catalog had a later
revocation of its name. So whatever lost a revocation granted access: an empty etcd, a wrong `catalog_prefix`, a snapshot, a fast
clock. Each case had been patched by making workers remember more: revocations, the names and membership IDs of all workers,
the prefix and the time of each restore. The leader counted a majority of workers before it trusted its catalog, and kept the files that a named
client had removed meanwhile, to list them again later. Eleven known issues remained, and each fix had added another.

## Decision

- **A token has a random ID, and the catalog lists the valid ones.** A loss of state can then only deny. The leader chooses the ID,
  so a delayed or repeated request lists an ID that nobody holds, and never a revoked one.
- **A worker stores one catalog ID.** A catalog accepts it if that is its own ID or that of a *predecessor*. A restore adds the backup's ID
  and its predecessors, and `catalog adopt` adds those of the refused workers. A catalog does not adopt a worker that has left it,
  because its tokens and jobs are stale. So there is no cycle, and no clock has to order two restores.
- **One version check remains.** It marks the catalog as outdated for good, instead of renewing it in place. The way out is the ordinary restore.

## Options

| Question | Rejected | Why |
| --- | --- | --- |
| Which workers may join a restored catalog? | None until `catalog adopt` | The restore already is an administrator's decision. Scripts that restore and then read or sort would have stopped for no gain |
| | Those that the backup names, once each | A worker with read-only disks cannot store its move, and would be refused after its next start. A predecessor's ID has no such state |
| | All with the same cluster ID and a lower restore count | Two restores of one backup have the same count |
| How does a restored catalog learn of a newer worker that is down? | From the other workers, as before | It needed membership IDs and records of removals, and still adopted the workers of another cluster from a reused disk |
| | `catalog adopt` without an argument | It confirms nothing, and can run before the workers have connected. The number of workers lets the leader check and wait |
| Which tokens of 0.5.0 stay valid? | Only those in the catalog | It knows only the newest used token of each name. Unused and older ones would have broken |
| | All that the old deny list permits | An old program could go on creating unlisted tokens. So the upgrade reads the clock once, and fixes a range of dates |
| What does a worker answer to an unlisted token? | Always "revoked" | The list can arrive after the client's first call. The worker says "revoked" only for a token of an earlier list, and otherwise lets the client retry |

Only `import` waits for the confirmation after a restore, because only it takes "no such worker" for "no such files".

## Cost

- Creating a token needs a leader.
- A restore has one more step. A worker whose disks were all replaced after the backup needs `nodes undrain`.
- A direct start on a snapshot has fewer mitigations. Earlier, a revoked token needed a majority of workers that had missed its revocation to delete a
  dataset. Now one such worker suffices, if it registers first. That start was unsafe before too, and the restore through a backup is safe in both designs.
- The check no longer counts a leader that the header omits. That caught few snapshots, and took a return to release 0.4.1 for one, which would now stop the cluster.

`Membership` lost the detection of restores, and was split into liveness, `WorkerIdentities` and `ReplicaDamage`.

## Tests

test_lost_catalog.py, test_restored_workers.py, test_etcd_snapshots.py and test_revocation.py. test_token_upgrade.py opens a cluster that release
0.5.0 wrote, with a restore, a revoked and a renewed name, and two fast clocks in its history.
