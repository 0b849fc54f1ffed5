# One bad part must not stop a job

## The problem

With 1,600 disks, 400 machines, an NFS server and two name servers, something is always full, slow or absent. Release 0.2.0
turned each such fault into a larger one:

| Fault | What 0.2.0 made of it | Root |
| --- | --- | --- |
| One full disk of 16 | Every sort, `put` and `generate` refused | Placement knew usable and failed disks, and the ledger only said yes or no |
| One bad sector | The disk failed, with all its only copies | One failure state for every `EIO` |
| NFS paused for 90 s | Local disks failed until a restart | Its requests sat in the local disks' queues, under their deadline |
| NFS absent for 3 s | Replicas bad for good | Nothing ever checked a mark again |
| A disk unmounted, or mounted late | Not noticed; or exit code 2, which the unit does not restart | Markers were read once, at the start |
| A silent first name server | Members evicted | Asio resolves on one thread, 5 s for each peer in turn |
| A worker that crashes in every round | 7 to 15 rounds | Only failed tasks counted against a worker, and losses did not |
| A leader restart during a large `put` | Refused | The reservation was checked again, against space that the `put` itself had used |

Two patterns recur: a fault was charged to a larger unit than it affected, and a failure state had no way back.

## Full disks

| Option | Verdict |
| --- | --- |
| A fixed threshold, such as 95% used | Rejected: too much for a 100 KB job, too little for a 40 TB one |
| Shares in proportion to free space | Rejected: the emptiest disk becomes the straggler of every job, and the replica rotation needs equal columns |
| Plan, remove the disks that are short for their share, and plan again | Chosen |

`SpaceLedger::find_full_disks` runs that loop around any job's own planner, so sort, `put` and `generate` share it. Shares only
grow as disks leave, so a removed disk would be short in every later plan too. The loop stops before it would cost a replica.
If no plan fits, it removes nothing, and the refusal names the disks that were short in the first plan.

It is not optimal. Ranges stay equal, so a worker with one full disk of four needs 4/3 of a share on the others, or gets no
range. With 400 workers that costs 0.25% of the capacity; with 4 workers, a job that needs more than 75% of the remaining
disks is refused although up to 94% would fit.

Found on the way:

- The ledger took the minimum of the disks that share a file system ID. In a local cluster, one emulated full disk
  therefore made all disks full. Each disk is now compared with the demand on its file system.
- A stream has no size, and free space arrives a heartbeat late. Each of its files is now placed beside the bytes that were
  allocated and have not shown up as used yet.
- Repair gave a file without a target to a full disk "so that the reservation names it", which cancelled all other copies.

## Device errors

Counting errors per disk was rejected: a sort retries the same sector in every round, and a dead disk would survive its
first errors. Instead, one error triggers a direct read of the marker. A dead disk fails it, and one bad sector does not.

A failed write with a readable marker makes the disk read-only. That needed no new state in the coordinator: the disk
reports zero available bytes, and the full-disk loop does the rest.

A real drive can retry a bad sector for longer than `io_timeout`, and network block devices pause. So a disk returns once
the hung request has, and the marker is readable. Each hang costs a job 60 s and a round, so the third is final.

## Other file systems

Exempting NFS requests from the deadline was the smallest change, and wrong: they would still hold the two to four
threads of the local disk's queue. Each other file system now gets its own queue in each `Disk`. The queues share the
emulated device, so that an import root elsewhere cannot flatter a benchmark.

A confirmation opens and stats a file, which the kernel can answer from its cache while the server is paused. It therefore
asks the queue too. Otherwise the mark would be cleared at once, and the sort would spend its rounds on requests that fail.

A sort cannot tell a deleted file from an absent mount, since both give `ENOENT`. It waits `input_wait_timeout` for both, and
fails at once only for a file that is corrupt or has changed.

## Mounts

Restarting the worker in place when a disk appears was the first idea. It would break transfers and rounds, or have to wait
for an idle moment that may not come. Attaching needs little: lock, read the marker, scan, and send the inventory in a
heartbeat, which the coordinator handles as it does a registration's.

The check for an unmounted disk runs on the control thread, before each heartbeat. The report of a task that failed by the
unmount thus arrives with the disk's failure, and the sort waits for the disk instead of giving up on a lost file. An open
descriptor pins the marker's path in the kernel's cache, so this `stat` cannot hang on the disk.

## Name resolution

| Option | Verdict |
| --- | --- |
| Workers advertise the address that their name resolves to | Rejected: Debian maps the host's own name to 127.0.1.1 |
| c-ares | Rejected: it bypasses NSS, so names could resolve differently than for every other program |
| `getaddrinfo` on one thread per pending name, with a cache | Chosen |

A lookup is repeated after 5 s, since a replaced machine may keep its name. If it takes more than 250 ms or fails, the
previous addresses are used.

The fault was reported for workers, but the coordinator had it worse. In `test_name_resolution.py` (six workers, glibc's 5 s
timeout, etcd addressed by name), the coordinator of 0.2.0 lost every term to `election_timeout`, and was not ready after
60 s: its HTTP client resolved the name for each new connection. With the shared resolver, the whole test takes 18 s, and the
sort needs no recovery round.

A first lookup that takes longer than `failure_timeout`, as with two silent servers, still evicts members once.

## Crashing workers

Adding losses to the count of failed tasks would have made a worker scan-only after its second crash, and a crashing scanner
costs the same round. Losses have their own count, and two above the median leave the worker out, unless it holds a last
replica. One is too few: a rolling restart would shrink the cluster for the rest of the job.
