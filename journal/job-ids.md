# A job ID is one client's idempotency key

## Problem

Up to release 0.5.0 a job ID had [four meanings](repeated-jobs.md): idempotency key, retry counter, freshness check and a
merge's guard against duplicates. Each leaked into the others.

- An attempt was named `ID.2`, which a user could also choose, or repeat. Manifests listed such aliases with a fingerprint,
  and one was still missed.
- All clients shared the IDs, so one team could make another's job fail.
- The freshness check ran tasks inside a submission, without a job, a memory budget or a status. It held the threads of an
  import root while it waited for a sort's memory, and counted against the client's `retry_timeout`.
- To let that check succeed without a job to fail, the listing skipped whatever it could not read, and the coordinator
  guessed whether a missing file was withdrawn, deleted or hidden. A hung root could hide a correction.
- The leader could not tell a request's age, so a delayed one could undo a later command.

## Identity

| Question | Options | Choice |
| --- | --- | --- |
| What a job is | The ID; client and ID | Client and ID, with the attempt as a field |
| An operator repeats the scheduler's script | Another job; the same job | The same job, if the command is identical and the operator has none with that ID. With strictly separate IDs, the import fails with "already exists" just when someone has been paged |
| How many records | Only the latest attempt; one for each | One for each. With only the latest, a client that polls can miss its own failure, and a `put` can commit into another attempt |
| How to name an attempt | Query parameters and options; one string | `OWNER~ID~ATTEMPT`. It works wherever an ID does. A colon was the first choice, but IDs may contain it |
| Stored `ID.2` records | Rewrite their keys; keep them | Keep them. A record has an opaque key, and the leader derives the fields when it loads an old one. So `status ID.2` still works, and an upgrade needs no transaction |
| `contained_job_ids` | By client; by ID | By ID. A wrong refusal costs a new ID, and a missed one duplicates records. Aliases of 0.5.0 are still read, and written only for a merge that was unfinished during the upgrade |

## Freshness

Whether a sort, a verification or a put is outdated follows from the catalog. For imported input that is what
the periodic check of imported files has recorded, which a repeated submission triggers.

A repeated import is an attempt that lists its files, and keeps the dataset if they are unchanged. A repeated
export does the same with the files that it has written. That had a consequence
which the plan had missed. While it lists, it is an unfinished writer of its dataset, and such a writer outdated every
reader. Two overlapping runs of the nightly script would have sorted the night again. Ignoring a listing import was no
way out, because after `import --detach` the sort would have reported a stale success. So a repetition behind a writer of
its input now waits as an attempt too, and applies the same test when the writer has ended.

| For the repetition of `import --parity` | Outcome |
| --- | --- |
| List strictly, compare one fingerprint, and add `--if-absent` for scripts that delete their files | Rejected. The documented script would fail with a machine dead or its files deleted, and with the option it would miss corrections |
| Every listed file must be one that was copied | Chosen. It needs no reason for a missing file. Only the workers that are down and the disks that have failed are skipped, which the cluster knows without guessing. Every other error fails the attempt |

Two inferences went without replacement. Files on a worker that the import had left out were judged by their ctime against
the coordinator's clock. They now refuse the repetition: taking them as a correction could replace the copy by an
abandoned delivery, and ignoring them could miss a real one. Other expected counts were compared with the copy in three
ways, and now simply import again.

## Delayed requests

| Option | Outcome |
| --- | --- |
| A deadline from the client's clock | Rejected: it compares the clocks of two hosts |
| A timestamp from the leader | Rejected. A proxy that answers 503 at once and delivers the request later beats any lifetime, because the retry and the next command follow within milliseconds |
| Remember request IDs in the catalog | Rejected. It costs a commit, and does not cover a request whose client has given up |
| A ticket for one use, which the ticket for the retry invalidates | Chosen. It lives in the leader's memory for 10 s, so a new leader needs no state, and refuses all older ones |

A ticket cannot be replaced while its request is running, or that request could still overtake the retry. This replaces
the `SO_LINGER` setting that kept the kernel from retransmitting a request after its timeout. A change costs one more
request. The allocations and the commit of a `put` need no ticket, because they name their attempt.

## Measurements

Wall time of a repeated command in ms, measured on two local clusters of three workers with TLS on tmpfs, alternately, nine
times each: the median and the range. The machine had a load of about 70 on 32 cores, and the new program was built with
`-O1`. Release 0.5.0 had run the first attempts on both clusters, and the new program kept all of their datasets.

| Repeated command | Release 0.5.0 | New |
| --- | --- | --- |
| `nodes undrain`, which adds only the ticket | 35 (28 to 43) | 49 (35 to 72) |
| `sort` | 46 (33 to 83) | 56 (47 to 81) |
| `import` of 6 files | 48 (36 to 72) | 72 (62 to 101) |
| `import --parity` of 6 files | 45 (36 to 53) | 76 (66 to 106) |
| `import --parity` of 20,000 files | 1,459 (1,325 to 1,709) | 1,698 (1,478 to 1,880) |

So the ticket costs about one TLS handshake, and an attempt about as much again. The change removed 1,189 lines of source
and added 1,132, far from the planned saving of 1,000. Tickets, references and the comparison of a copy's files, which the
plan would have dropped, account for most of the difference.
