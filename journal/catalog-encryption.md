# Keeping keys out of etcd

## Problem

After a sort by card number and `rm`, `grep` found card numbers in etcd's write-ahead log and database file, and in
backups. They came from `Partition.first_key` and `last_key`. The round plan's range bounds and the finished ranges of a
running sort are keys too. Logs and metrics had none.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep no keys in the catalog; read the bounds from the data files | `manifest` and range reads would need every partition's worker, and a new leader needs the round's bounds |
| Encrypt the fields that hold keys | Each new field is a chance to forget one |
| **Encrypt each value in the store** | One place, below pages and pending changes. The state machine and its simulation do not change |

None of the first two was built.

| Source of the cipher key | |
| --- | --- |
| A new file in the credentials | An upgrade would have to create and distribute it before any coordinator starts, and a rotation would not change it |
| A data key in etcd, wrapped with the token | A second stored format, and a leaked data key outlives each rotation |
| **HKDF of the token** | Credentials of 0.2.0 work as they are. The stages of a rotation already let each process know both tokens. Whoever has the token can read manifests through the API anyway |

A rotation appends the old token to `retired_tokens`, so that older backups open. The migration from plain text and the
change of key are one mechanism: `load()` writes again each entry that is not under the current key. That needs no
atomicity, because the values do not change.

The stored CRC-32 now covers the ciphertext. Over the plain text it would have revealed 32 bits about each value, and
over the ciphertext it tells corruption from wrong credentials without a key ID.

The price: a backup is useless without the credentials, and replacing them with `credentials create` needs the old token.

## What migration cannot do

A catalog that 0.2.0 had written was opened by this version. All entries were encrypted, and `grep` still found the keys
in `member/wal/*.wal` and `member/snap/db`. etcd has no request that erases its log. After a backup, an empty data
directory and a restore, it found none. The changelog gives that step.

## etcd's version, and status 429

Gateways before 3.4.17 cannot return more than 4 MiB (etcd pull request 13100), and a scan asks for up to 32 MiB. Each
member's version is checked at first use. An old member is skipped, so that one of them does not stop a cluster; if all
are old, the coordinator exits with 2.

Status 429 stands for three things: too many requests, a full database, and an oversized message. Only the last two are
final. They are recognized by their text, and any other 429 is retried.
