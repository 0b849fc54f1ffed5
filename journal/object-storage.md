# Imports from and exports to object storage

## Problem

A feed in a bucket had to pass through one client, which takes 8.9 hours for 40 TB, and a result could reach a bucket only through a
mount that either failed or lost data. The exports to directories rest on `rename`, which an object store lacks.

## The client

| Question | Option | Result |
| --- | --- | --- |
| Which library? | AWS's SDK or aws-c-s3 | Not in Debian 12. Their default chains also read the environment and instance metadata, which the workers must not |
| | libcurl with its own signer | Debian's 7.88 signs queries and keys such as `dt=1/` wrongly |
| | libcurl, and 60 lines of signer on OpenSSL | Chosen. SeaweedFS and a separate implementation in the mock accept its signatures |
| How is it linked? | As a shared library | Built first. It brought 25 more libraries, and `pipesort --version` went from 19.6 to 23.6 MB and from 19 to 23 ms of CPU, under load. A worker's allowance for the whole process is 29 MiB |
| | `dlopen` at the first request | Chosen. Only a worker with `s3_endpoint` sets 12 MiB aside. The packages have to name the library themselves |
| Which checksum protects a part? | CRC-32C | Cheapest, but SeaweedFS accepts a wrong one |
| | `Content-MD5` | Chosen. It is signed, and needs no newer feature. It costs a core for about 800 MB/s, spread over the streams |
| Concurrency | One thread for each request, with blocking transfers | Chosen over `curl_multi`, since a worker needs at most a few dozen |

## An export without rename

Three rules replace the container and the link of [export generations](export-generations.md):

- **Each object's name has the generation's ID.** So a cleanup deletes by identity, whenever it runs.
- **Everything is a multipart upload, also `_SUCCESS`.** An aborted upload cannot be completed, so the abort fences a stale task. The ID
  of the marker's upload is committed with the generation, before any part is written. The tests replay held requests after a
  cancellation and after a failover, and each gets `NoSuchUpload`.
- **`_SUCCESS` is the commit.** A cleanup aborts the marker's upload, then reads the marker, and keeps the generation that it names.
  A later `--replace` removes that marker, so its absence counts only if no such job has begun. A first export therefore has a second, empty
  upload of `_SUCCESS`, which every cleanup aborts last, also the one with which each job begins. A cleanup deletes only if that upload is open after it has read the marker.

| Rejected option | Why |
| --- | --- |
| A plain conditional `PUT` of `_SUCCESS` | A paused worker could write it after the cleanup has deleted the objects |
| A cleanup that deletes `_SUCCESS`, as a rollback | That is a deletion by name. A late cleanup could hit the marker of the next attempt |
| `_INCOMPLETE` in the store, instead of the catalog's record | Nobody would clean up after a cancellation |
| Keeping finished exports in the catalog | Lifecycle rules delete them without notice, so the records would only pile up |
| For `--replace`, switching `_SUCCESS` while both exports exist | It never loses one, but a consumer that waits for `_SUCCESS` and reads `part-*` would get both |
| For `--replace`, deleting the old export before the uploads are completed | Built first. A wrong part or a missing permission then lost both. Now only the old marker goes first, and an upload that holds its copy lets the cleanup restore it. The abort of that upload fences the rollback before the first old object is deleted. A failure between that and the new marker still lost both, until the catalog got the last word (below) |
| Sending the parts' ETags to the coordinator | 100 TB would need 200 MB of them. It gets a fingerprint for each object, and the completing worker compares the store's list of parts with that |

Uploaded parts do not depend on their worker, so a lost worker costs only its own share, unlike in a directory. A new leader does start
again, because the uploads are not in the catalog.

The existing garbage collector sends each cleanup to all workers. 400 workers would each abort all uploads, so each takes a random batch
and then lists again. That has not been measured at such a size.

### The last step of a replacement

Between the deletion of the first old object and the new `_SUCCESS`, a cleanup used to delete the new objects too. It has to go
forward there, and so must know on which side of that point the job has ended.

| Who decides | Result |
| --- | --- |
| The store: the cleanup completes the rollback, and goes forward if that has been aborted | No new state. But a completion can fail for other reasons, and a prefix without a marker has no rollback |
| The catalog: the step stage uploads the part of the new marker, and the leader commits that before any deletion | Chosen. Cleanups are issued from the same record, so all of them agree. It costs a replacement one step and two commits |

AWS documents a conflict (409) for an upload that spans a deletion of its object, and both uploads of `_SUCCESS` began before the
deletion of the old one. They now begin after it. The earlier rollback remains for a crash in between. After a conflict, the job stages the
marker again, so the catalog knows each upload that can be completed. A cleanup cannot, because the marker may list 100,000 objects and is
not in the catalog. The data objects have unique names, so their completions lost the condition, and cannot conflict. All this is tested against the mock.
A cancellation at each of a replacement's last 34 requests, before and after its effect, left exactly one complete export and no upload in all 68 cases.

## Imports

Objects go through the path of converted files, also plain ones, so there is one set of checks. One worker lists. An object has one
holder, which is only a preference: all workers as holders would be 80 million entries for the largest listing. A batch is read as the
concatenation of its ranges, so requests run ahead across small objects.

## Measurements

docs/object-storage.md has the current figures, which are 1.04 to 1.17 times the limit. What did not meet 1.25:

| Case | Result | Cause |
| --- | --- | --- |
| The first exports | The step seal took 2.5 s | The mock joined the parts under its lock. It now joins them at the first read |
| Disks of 20 MB/s, and a limit of 3.75 s for the export and 7.5 s for the import | 1.58 and 1.35 to 1.43 times the limit | The guess was that reading and sending hardly overlap. But the disks were busy for 96% of the transfer, and sought every 0.57 MB, because 10 or 16 streams shared 256 MiB. With four streams, the export takes 1.29 (43 seeks for each disk instead of 132) and the import 1.21 to 1.33 (104 instead of 269). The export's other steps take 0.45 s |
| The export of a sort's output with two replicas | 1.44 to 1.58 times the mean disk's time | The guess was 16 readers that seek. But the sort had left 57 to 98 MB on the disks. The export took 5.9 s, which is 1.2 times the fullest disk's 4.9 s, and `verify` 5.0 s |
| 32 workers with a limit of 1.7 s and 1.5 s | 4.9 s and 3.5 s, in one run | Not separated from the mock, which is one Python process and had to move 600 MB/s |

The short export was measured again at 1.31 and 1.34. Its busiest disk works for 1.13 times the limit, the last parts add 0.25 s, and the steps before and after
the upload 0.4 s, which are about 20 round trips in a row. Overlapping those that may overlap would save an estimated 0.15 s of the 0.2 to 0.35 s that are missing, and was not tried.

A first write to a new SeaweedFS takes 15 to 19 s, because its master waits for volume servers. The workers' stall timeout of 30 s covers that.

40,000 objects of 2 kB with 50 ms for each request took 42 s on four workers with 256 MiB, at a peak of 67 MB each. That is about 50 requests at a
time. Whether the workers or the mock set that number is open.
