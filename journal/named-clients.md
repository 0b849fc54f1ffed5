# Named clients, roles and the audit log

## Problem

One directory held the token and the certificate's key for every host and client. The token that Prometheus scraped with could
delete datasets, and a laptop that ran `get` could register as a worker, or write to etcd. Nothing recorded who did what.

The constraints: `token create` has only the credentials directory, and no cluster. Clients move records directly to and from
up to 1,000 workers. The CA's key is discarded, so no further certificate can be issued.

## Tokens

| Option | Outcome |
| --- | --- |
| A client certificate per name | Impossible without the CA's key, and etcd would accept it |
| A random token, with its hash in a file that servers reread | The file would have to reach every host |
| A random token, with its hash in the catalog | Creating one would need the running cluster |
| `NAME.ROLE.TIME.HMAC` under the cluster's token | Chosen. Every process can check it, and nothing is stored |

On a worker's port the client sends only the claims. Both ends then use the whole token as the key of the existing
challenge, so it never crosses a plain loopback connection, and one client cannot pose as a server to another.

## Revocation

A name has a revocation time in the catalog, and tokens created until then are refused.

- Banning the name forever needs no clock, but replacing a leaked token under the same name is the common case.
- A list of issued tokens in the credentials directory would be exact, but that directory is copied to every host, and replaced
  by a rotation.
- The leader's clock alone is wrong in one real case: a host whose clock is ahead creates a token, and revokes it a moment later.
  The command therefore sends its own time, and the later one counts.

Without a list of issued tokens, revoking a misspelled name would succeed silently. The leader records each name at its first
use, and the command warns about a name that has none.

The leader sends the revocations to each worker with the answer to its registration, and after each change. Workers check
them on every call, so open connections are covered. My first design failed the calls that arrived before that answer. But the
leader lists a worker as live before the worker has synced the leader's revision and read the answer, so a `put` right after
a start could have lost a replica. Those calls now wait.

A standby serves `/metrics` itself, and asks the leader about the token. With no leader it answers anyway, because the alert for a
missing leader needs that scrape, and it holds only the process's counters.

## What a role may do on a worker

A role check alone is not enough there. A read request names a file, its size and, for an import, its path:

- A reader could fetch any file below an import root, imported or not, and any dataset without the lease that the audit log records.
- A wrong size makes the worker mark a good replica as corrupt.
- A write request replaces an existing file, so a writer could change a published dataset without a trace.

So the leader signs each replica of a lease or allocation, with a key that is derived from the client's claims and unknown to the
client. The signature is a field of `Replica`, which read requests already carried whole: `get`, lookups, `mount` and
rebuilding from parity needed no change. It covers the file's size in bytes, not its record count, because rebuilding reads
files as records of one byte. An allocation's signature ends with the published marker. Expiring signatures would
have made the revocation list unnecessary, but need clocks and a refresh of up to a million signatures during a transfer.

A named client's RPC headers are limited to 16 KiB instead of 32 MiB, since they are read before the role is checked.

## Deny by default

A route without an entry in `access_policy.cpp`, a job kind that is not listed there, an RPC method that names no role, and every
transport service but RPC are for administrators. `openapi.yaml` states each route's role, and a test calls every route with
every role. `verify` changes no data, but needs `writer`: a job takes an ID and a priority, and so can displace the nightly sort.

## Audit log

It is an event of the process's log, not a second file, so it is collected and rotated with the rest. It is written once the
outcome is known: after the commit, and before any `wait_seconds`. A crash between the two loses the event, while the job remains in
the history. Reads are recorded when the lease is taken, not for each block. A failed transport handshake is not a
request, and stays the rate-limited warning `handshake_failed`.

## Cost

A local cluster on tmpfs (`--nodes 4 --disks 2 --tls`), on a 32-core machine that other work kept at a load of about 40. Ten
runs of each, alternating between an administrator and a writer; median and range in seconds. CPU is the sum of the client, the
coordinator and the workers.

| Command | Administrator | Named | CPU, administrator | CPU, named |
| --- | --- | --- | --- | --- |
| `put` of 1 GB, two replicas | 1.83 (1.04 to 2.02) | 1.85 (1.06 to 2.06) | 4.67 | 4.84 |
| `get` of it to `/dev/null` | 1.06 (0.73 to 1.41) | 0.93 (0.79 to 1.43) | 3.35 | 3.10 |
| `get` of 20,000 imported files of 1 kB | 2.08 (1.88 to 2.37) | 2.25 (2.05 to 2.36) | 5.11 | 5.30 |

Large transfers differ by less than the noise. Each replica costs about 10 microseconds for its signature.

At first the last row took 69 to 75 s of the client's CPU time, and 94 to 102 s with a name. I suspected the HMACs, but the
client computes none. It made one reader for each file, and each reader copied the replicas of all 5,000 files of its partition,
now with their signatures. A reader now gets only its own file.

## Revocations after a restore

A backup lacks the revocations that followed it, so a restore made a leaked token valid again, without any sign. The table cannot
tell which tokens those are: one that was created and revoked after the backup has no entry at all.

| Option | Why not |
| --- | --- |
| Workers keep the revocations and report them | They would need a stored format, and a restore onto replaced machines would still lose them |
| Revocations in the credentials directory | Every host has a copy, so revoking would become a rotation |
| A warning in the runbook | That was the state before |

A restore now revokes every earlier token, with one entry for the name `*`. The price is one more step in the runbook, for an
administrator who is at work anyway. An etcd snapshot is detected only when a worker reports a later leader, so a snapshot from
the same leader's term, or one restored with all workers new, still revives tokens; the manual says so.
