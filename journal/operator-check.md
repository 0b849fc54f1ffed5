# An operator's check of the service

## Method

A model that had not written the code cloned the repository, and followed the README and docs/:

- `make demo` and `make package`. The `.deb` was installed with apt in a minimal Debian 12 root, and ran a sort as the
  user `pipesort`. systemd was not running there, so the units were not started.
- From the tarball, as a user without privileges: the example configurations as 3 etcd members, 2 coordinators and up to
  4 workers on loopback addresses, with TLS.
- On that cluster: adding, draining, removing and replacing workers, an unmounted and a new disk, a duplicate worker
  name, a wrong `advertised_address`, foreign credentials, a three-stage rotation with a sort after each group of
  restarts, a catalog restore after deleting all etcd data, and the loss of etcd's quorum.
- Input with trailing newlines, CRLF, headers and trailers, a byte order mark, gzip, spaces and accents, and 5,000 files
  of 300 bytes. Each command of the command-line contract with its exit codes, and the fields of `sort --json`.
- 71 rewrites of the three TOML files, as editors and typists produce them. None was misread. Those with bare CR line
  ends, a Markdown fence or a no-break space are refused with file and line.

The main path, the exit codes, rotation and restore worked as documented. What did not:

| Finding | Change |
| --- | --- |
| An import that ran before its input arrived failed, and the documented script then repeated that failure forever, with a message identical to a new failure | `--retry-failed`, and a notice when a result is a stored one |
| 1,000 lines of 101 bytes were accepted as 1,010 records of 100 bytes, by `put`, `import` and `sort-file` | A warning, from the first 4 KiB of one file |
| With an unmounted disk, `export` created its root on the mount point's file system. The tests had roots inside the disk directories, and the deployment guide beside them | Missing roots, and roots on a failed disk's file system, are skipped |
| `get` of thousands of imported files failed with `EMFILE` on the worker: memory alone bounded the reads in flight, and each holds a descriptor | At most 64 per reader |
| A worker started with a limit of 256 descriptors, and then failed every sort of the cluster, which needed 262 | The start requires 512 |
| A worker on a file system without `O_TMPFILE` registered as healthy | Refused at the start |
| A worker named `w 9` started, and could never register | The configuration uses the coordinator's rule |
| A job that waited 10 s for an unreachable worker showed `bottleneck: cpu` | No bottleneck below 15% utilization |
| A job that missed its deadline only said `succeeded` | The result line gives the delay |
| The documented `nodes remove` right after stopping the worker is refused for 10 s | The procedure retries |
| `SSLServerVerification error`, `Read error`, and two import errors gave no remedy | They name the likely causes |

The integration tests of the first four findings and of `O_TMPFILE` failed on the previous binary.

## Decisions

**Retrying under a fixed job ID.** Letting a submission replace a failed job would break the rule that a terminal state
never changes, on which waiting clients rely. A random ID per run would start a second sort after a killed client.
`--retry-failed` probes `ID`, `ID.2` and so on in the client, so two copies of the script choose the same attempt, and
the coordinator is unchanged.

**A warning for mismatched lines, not an error.** Records may contain newlines at any period, so refusing would need an
override option. The cost is that a script which ignores stderr still sorts such a file; `--expect-records` catches it.

**Deleting replaced replicas.** A reboot of more than 40 s triggers a repair, after which the returning worker kept a
useless copy of all its data. Three designs were considered, and only the last was built:

1. Record each replaced replica in the catalog, and delete on that record. After a restore of an old catalog the record
   may name what has since become the only copy.
2. Delete as the last step of a repair, after its confirmations. The worker is usually still down then.
3. Derive the surplus from the inventories and the manifest, and delete a copy when the listed holders are connected and
   have reported theirs. It stores nothing, and an old catalog deletes nothing whose listed replicas are gone.

Deletion waits until nothing pins the dataset, which covers readers of an earlier placement and a repair that is about to
list the copy again. A command that is delayed on the worker spares files written after it arrived. The 10,000 simulated
fault histories check each such deletion against the committed manifest. The cost: a backup from before a drain now
lists replicas that no longer exist.

**The HTTP head limit.** cpp-httplib 0.11 has no limit on the request's head, and its first hook runs after all headers
are in memory. Its socket streams are private, so the server overrides the connection loop, with one OpenSSL BIO stream
for both plain and TLS connections. The library still parses and routes.

**Phases after a failover.** The job record was stored when ranges were chosen, still in phase `sample`, so a new leader
added everything since to that phase. A commit at each phase change would add several etcd round trips to a small sort.
The phase is instead stored at the next tick. The time without a leader counts toward the last stored phase.

## Left as it is

- A second worker with an existing name displaces the first until it is stopped. That is also how a machine is replaced.
- A worker that was stopped cleanly is listed as `up` until the failure timeout.
- An import fails while any worker is down and not draining, even with `--mirrored`.
- Priority does not preempt a running job.
- `sort-file` has no header and trailer options.
- A file system that reports no capacity, such as ramfs, cannot be a disk directory: every job is refused for space.
