# Contradictions and exceptions in the manual of 0.4.1

An independent reader, which is a model, listed the promises of the requirements and the manual. It found 11 contradictions, and 11
stated exceptions that allow a loss, a wrong result or a leak under default settings.

## Contradictions

| The two statements | Settled as |
| --- | --- |
| A job never deletes its input, but `sort history FEED history --replace` does | Wording. The user asks for that replacement. The old generation stays until its successor is proven and as well protected, and a failed job leaves it |
| A job is refused before it starts, but can fail for space midway | The stronger one. A sort [reserves space for its losses](bugs/a-4-space-after-loss.md), and [keeps it](bugs/k14-second-loss.md). [An export](bugs/export-without-space.md) was the other case |
| No mixed results, but exports and mount paths allow them | The manifest is atomic. [An export's marker](bugs/d-6-old-files-under-new-marker.md) covers only its own files, and [an import](bugs/d-8-mixed-input.md) takes one whole attempt. The rest is below |
| Jobs finish with slow machines, but one night did not | The stronger one: [K13](bugs/k13-stalled-connections.md), shown on up to 200 workers |
| A replacement gets its full protection first, except for racks | The stronger one: [K2](bugs/k2-parity-inside-racks.md) |
| Output survives two machines, or only one | The stronger one wherever the live workers and their space allow it: [K4](bugs/k4-reduced-protection.md). Otherwise the choice is between less protection and no output |
| `expire --keep` keeps the newest, or also the last by name | The stronger one, which the code had. `openapi.yaml` is corrected |
| Workers being down is exit code 3, but 1 for `import` | Wording. Both mean that nothing was published, and scripts already rely on the 1 |
| Every connection is authenticated, but health checks are not | Wording. A load balancer has no token, and the answer has no data |
| Parity survives a rack with eight racks, or only if none has over an eighth | Wording. A group of 16 columns can lose two, so a larger rack could use only a part of its disks |
| Copies are repeated if a disk fails, but `import` fails with a failed disk | Wording. The first is a disk that receives copies, and the second one that may have the only input |

## Exceptions

| Exception | State |
| --- | --- |
| Output behind slow uplinks survives no rack at first | [Fixed](bugs/k2-parity-inside-racks.md) |
| New output may survive only one loss | [Fixed](bugs/k4-reduced-protection.md), as far as the live workers allow |
| A returning worker keeps old files | [Fixed](bugs/k6-dropped-export-cleanups.md), also for [replaced replicas](bugs/k32-replaced-replica.md) |
| A restarted worker forgets its bad blocks | [Fixed](bugs/k3-forgotten-bad-blocks.md) |
| A restore omits later datasets and parity | [Parity is encoded again](bugs/k5-restore-and-later-changes.md). That entry says why the datasets cannot be found |
| Imported files have no checksums | A plain `import` does not read its files. A checksum from its first read could not show earlier damage either. `import --parity`, which the nightly script uses, stores checksums |
| A plain `import` has one copy | It registers the user's files, and stores nothing. Copying by default would need 46 TB that scripts of 0.4.1 have not planned for. `ls` shows `SURVIVES 0` |
| An export has one copy, and stale files can be visible | Its directories lie on many machines. No rename spans them, and a machine that is cut off cannot be told to remove its part. The markers let a consumer detect both |
| Reading a mount by path can mix generations | Two calls of `open` do not say that they belong together. An open directory says so, and keeps its generation |
| Without `--expect-*`, an import takes what has arrived | Only the producer knows what is still to come. Unfinished files, down workers and unreadable roots are refused |
| Loopback traffic and files are not encrypted | Reading either needs root, the service's user or the disk itself. Encrypted files would be a new feature, which an encrypted block device provides |
