# Fewer known issues, and strict expected failures

## Noticing a restored etcd

A start on a snapshot revived revoked tokens, unless a running worker knew a later catalog version.

| Evidence of a restore | Outcome |
| --- | --- |
| etcd's cluster ID | Rejected. It is a hash of the peer URLs and the token, which a restore on the same hosts repeats |
| A majority of the workers must register first | Rejected. A revocation may have reached only a minority, and a failover with dead workers would lock out all named clients |
| A file on each coordinator | Rejected. Coordinators have no state, and another one can lead next |
| The Raft index is below that of the previous term | Rejected. A few entries catch up with a young cluster |
| The revision minus the Raft index has risen | Chosen. Each revision takes a Raft entry, so it never rises, whereas `etcdctl snapshot restore` keeps the revision and starts a new log |

A false alarm would stop the cluster, and a member's status is neither linearizable nor atomic. So the leader stores an upper bound, and compares a lower bound with it.
A restored *volume* has its Raft log, and is the same bytes as etcd after a power loss. Only a worker can reveal that.

At first one registered worker sufficed to serve named clients, so a single worker that had missed a revocation revived the token by registering first. The leader now waits for half of
the workers, of which one knows any revocation that has reached most. Half, unlike a majority, lets a cluster of two serve after a failover with one dead. What remains
needs half of the workers to miss the revocation, and all others to be down. Jobs do not wait for that quorum, because they must continue on any surviving workers.

The first test restored from a copy of the database file, and got 401 instead of 503: that file lags behind the log, and lacked the token. It now takes a real snapshot.

## The 24 dangerous issues of 0.5.0

Eleven are gone, and 13 are limits without evidence. [The page](../docs/known-issues.md) gives the reason of each.

### Rack protection beside a large rack

Above 60% of the workers in one rack, the leader guessed whether a dataset survived a rack by design or by accident, and above 75% it could only refuse a replacement or
give up the protection. The limit of 75% turned out to be only a matter of cost: a ring may have several workers of one domain, so parity can cross any two racks, and
so can replicas. Now whatever survives a rack passes that on, and the guess and the limit are gone. Five expected failures pass. The price is that a small first dataset can
bind a growing history to a copy in a small rack. That ends in a refusal for space, and never in a loss. Hiding such survival from `ls` instead was rejected, because it
would only have withdrawn the promise.

### `verify` of `--unique` output whose records end with their own CRC-32

| Option | Outcome |
| --- | --- |
| Accept only the very input datasets, by their IDs | Rejected. A second upload of the same records could not be verified |
| A strong hash in every tally | Rejected. It slows every sort, and changes hashes that manifests have stored |
| The merge hashes a slice's records if its first and last have the same CRC-32 | Chosen. Other inputs pay two CRCs for each slice. The manifest stores the sum only if it covers all records |

The same comparison now covers filtered output, which had the same gap.

## Fixes that reused a mechanism

| Issue | Fix |
| --- | --- |
| Replicas stayed bad after a lack of descriptors | The job needs the mark to fail over. An inventory already clears such marks, so the worker sends one when the limit has ended |
| A reader waited again and again for a silent holder | All readers now rebuild during a backoff, which an option had limited to lookups. A probe in the background ends the backoff, so the option is gone |
| A job was admitted into the space of a `put --parity` | The put keeps its reservation until the reports of empty tasks have brought the workers' available bytes. My first fix kept it until the encoding instead, and concurrent puts then failed: they had checked for room before those reports |
| A retirement waited for a failed deletion | A failed command is settled like any other, and the disk's status has its error for as long as the directory exists |
| A mount's fixed thread pools | They start threads on demand, up to 256 each |

## Strict expected failures

A lenient expected failure asserts nothing, but a strict one whose defect needs a race would fail CI by chance. `harness/attempts.py` starts such a test over with new fixtures if it passes,
and fails it only after ten passes in a row. In five rounds of those tests, at load averages of 80 to 400, 4 of 84 attempts passed, and at most 2 of 7 for one test. The same happens if a test finds that its own fault came too late, which it must decide before its assertions. A failed assertion is never repeated.
The two long chaos runs that excused late jobs are now ordinary tests of everything else, and their defects have deterministic expected failures: the queue behind a scrub, and
the encoding that a failover restarts. The defect of the third lenient one [is fixed](bugs/fetch-from-a-stalled-disk.md).

| Test with a fault in a window | Passes of the sort at the kill, with a delay of 0, 1 and 2 s | Starts over above |
| --- | --- | --- |
| `test_prescribed_partitions_are_continued_by_their_workers` | 1.14, 1.22, 1.30 | 1.25 |
| `test_worker_without_input_merges_during_the_second_reads_and_survives_a_restart` | 1.04, 1.23, 1.42 (failed) | 1.25 |
| `test_unfinished_output_of_a_lost_round_does_not_fill_the_disks` | 1.21, 1.73, 2 (failed) | 1.75 |

`test_get_fails_over_in_mid_stream` now also hangs a disk of the worker, so a read is pending however late the fault is. `test_merged_output_is_kept` already starts over if its runs have been read.

## No 3,000 lines to delete

The redesign of exports, job IDs and tokens was to remove 3,000 lines more than it added, and removed about none. A search for functions, members and proto fields without a user found only one helper of tests, and fields
that the checksum of a file of 0.5.0 covers. `duplicates` found no copied logic. What is left of the old mechanisms reads what earlier releases have stored: dated tokens, `ID.2` attempts, and plain exports with their backups. The estimate had
assumed that those could be dropped. They can go when upgrades from 0.5.0 no longer need to work.

All 192 pairs that `duplicates` lists since 0.5.0 were sorted by kind. 187 match only in shape, and nearly all of those are fields of messages, lists of constants or the heads of headers. The identical ones are an enumeration
that two stored messages share, declarations, and the set-up of tests, which now has helpers.
