# A year of nights in the catalog

## Problem

A catalog above half of etcd's quota stopped every leader during a rotation, and could not be restored. At 2 GiB that was about
120 nights on 400 machines, and the alert fired only at 70%. There were three causes:

- A rotation wrote every value again before the term's compaction thread had started, so etcd held two copies.
- A restore was one atomic commit, which is stored whole and then applied: two copies again, and one Protocol Buffers message, which cannot exceed 2 GiB.
- A manifest had 9.6 MB, so a year did not fit the quota even once.

`test_catalog_above_half_of_the_quota_is_rotated_and_restored` reproduces it with a quota of 64 MiB, and fails on release 0.3.0.

All sizes here are of synthetic manifests (`bench/coordinator/catalog_year.cpp`): 40 TB, 400 workers, 16 layouts, the real ring topology, and random
disk choices. No real 40 TB manifest was available. The 120 nights of release 0.3.0 imply 8.9 MB.

## Space

| Option | Result |
| --- | --- |
| **Compress manifests:** file IDs once, columns as differences of indexes, zlib level 1 | 9.62 MB to 2.79 MB, key indexes included. Packing takes 0.2 to 0.4 s, and saves about 0.8 s of commit at etcd's 8 MB/s (computed) |
| **Compact while writing,** after a sixteenth of the database | A rotation grew the database from 1,032 MB to 1,126 MB |
| **Restore in batches** behind a marker entry | A database of 1,032 MB for 1,017 MB of values. Leaders refuse a catalog with the marker, and a restore can be repeated over it |
| **Read the quota from etcd's `/metrics`** | The alert had a constant, which would have been wrong for whoever upgraded only one of two files |
| A data key for each value, so that a rotation rewrites only keys | Not built. Repair rewrites all manifests too, so the compaction was needed anyway |
| Manifests as files on the workers | Not built. They would need their own protection and repair |

## Time

Once it fitted, the leader was unusable in another way. It computed the health of every dataset again after each change of the workers, inside the state machine.

| Step | Result, on a machine with a load average of 50 to 80 |
| --- | --- |
| Start | 0.21 s for one tolerance, and a dataset needs two or three |
| Look up each file once, and take a file's tolerance from its groups instead of its units | 0.07 to 0.10 s |
| Judge all datasets on all cores | Wrong guess. `ls` took 8.7 s for 60 nights, because the threads shared the coordinator's two malloc arenas. Removed |
| **Judge only the newest 100,000 files at once, and the others on two background threads** | `ls` takes 0.4 s. It shows `checking` meanwhile. Deletions of surplus files and the end of a drain wait for the result |
| Unpack on 8 threads, with 8 arenas | The start of a term with 60 nights went from 14.5 s to 6.1 s. The second run also had a higher scheduling priority |

Caching the health by ring was rejected on paper, because each repair joins rings.

`bench/catalog_year_benchmark.py`, 365 nights, one etcd member, 8 cores, one run:

| Operation | Seconds |
| --- | --- |
| Backup | 30 |
| Restore | 109 |
| Start of a term | 61 |
| Start of a term after a rotation | 180 |
| `ls` | 0.5 |
| Until no dataset is `checking` | 55, 47 |

## What is left

The leader needs 22 GB, and a failover takes a minute instead of six seconds. Both would go if old manifests stayed packed until they are read, and if
standbys followed the catalog. The benchmark runs no workers, so it measures neither the 400 inventories of 45,000 files nor the repair of 365 datasets.
