# Token limits, and permissions that end with their lease

## Problem

A role covered every dataset, so any writer could remove the nightly result or cancel its job. A signature from a lease stayed valid
forever: a client could take one audited lease, and read for months without another event. And the audit log showed a lookup of one card
and a download of 40 TB alike.

## Limits

They are part of the token's claims, under the same HMAC, because a token is created without the cluster. A table in the catalog would allow
changes, but a token would be unlimited until its entry exists. The claims grew from 96 to 1,024 bytes. An unknown kind of limit makes a token invalid.

Workers needed no change: they serve only what the leader has signed, and the leader signs only after checking the name.

Checking dataset names was not enough. These would each have bypassed the limits:

| Route | Check |
| --- | --- |
| `import` of another team's input files under one's own name | The pattern must begin with a readable prefix |
| `--partition-like`, which copies keys, and `verify --input` | They count as inputs |
| `expire --prefix f`, `unexport . --older-than` | The argument itself must begin with a write prefix |
| Allocating files for, or committing, another client's `put` | Only the submitter may |
| Renewing another client's lease, which can now return signatures | Only the holder may |

A writer with only read prefixes may write only those names; the other default would let it replace what it cannot read. A token without
`--max-priority` has no limit, because the nightly script of 0.3.0 passes `--priority 10` with an ordinary writer's token. Job IDs remain one
namespace, so a client can still occupy the ID that another will ask for. That gives an error, and no wrong result.

A refused token had exit code 2, which tells the scheduler that the input is late. It is now 3, like a role that is too low.

## The end of a lease

| Option | Why not |
| --- | --- |
| Signatures that expire | They need synchronized clocks, and a new manifest for each renewal. Reading would stop while no leader exists |
| The leader tells the workers of each new lease | A lookup would wait for a message to 400 workers, or race with it |
| A list of ended leases | It grows forever |
| **The list of active leases, with the count of those granted so far** | Chosen |

A signature carries the leader's revision and the lease's number. A worker refuses it only if its list is later than the lease and lacks it. So a new
lease needs no message, and the list is sent at most once per second, only after a named client's lease has ended. The price: a named client's
`get` that is suspended for longer than `read_lease_ttl` now fails.

## Amounts in the audit log

Only the client knows how many records it has delivered, and to which local user. Only the workers can be trusted. So both report: the client in
its renewals and its release, as running totals so that a repeated request does no harm, and each worker when the lease ends.

The page cache would have hidden a mount's second user, whose reads never reach the mount. An open by another user than the last now drops the
file's cached pages.

## Rotation

Copying the last stage over the old directory left `next/previous_token` there, and its presence was what made the old token valid. Emptying the
file instead of deleting it would not have helped directories that were already copied. The stage is now derived from `ca.pem` and `token`, which every copy
overwrites. The test goes on into the next rotation, whose first stage has two CAs again and would otherwise revive that token.
