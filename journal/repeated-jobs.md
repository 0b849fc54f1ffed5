# When a repeated job may report success

## Problem

In release 0.2.0 a job ID returned its recorded outcome for good. The nightly script, run again after its datasets were
removed or its input was corrected, printed three successes and did nothing.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Who finds the next attempt | The client probes `ID`, `ID.2` and so on; the coordinator | The coordinator. The client's probe restarted at `ID` once the history had forgotten it, and API users had no check at all |
| How the workers are asked | A job of a new kind; tasks outside any job | Tasks. A check job would push real job IDs out of the history, and answer a request with another job's ID |
| What an import is compared with | The manifest's files; one hash; a hash for each worker | For each worker, in the dataset header. The manifest lacks empty files and replicas that repair has replaced. One hash cannot leave out a drained worker |
| What a `put` is compared with | File metadata; the checksum; the records with their ordinals | The last, which the upload computes from the CRCs it has anyway. Metadata differs for an equal file that was produced again, and a stream has none. The checksum ignores order, which decides ties |
| What an export is compared with | A stored list of files; its own markers | The markers. A file counts if a marker of the job lists it and it is not newer than the marker. This reads no records |
| A worker that is down during the check of an import | Assume its files are unchanged; fail | Fail, as the import itself would, until the worker is drained. The assumption would give exit code 0 for a stale night exactly when the corrected file lies there |
| A removed input | Outdated; still valid | Valid, except for `verify`. Nothing else could be computed, and `expire` removes inputs before outputs |

Two holes showed only when we wrote the rules down:

- A client that attaches to a running job learns nothing about changes since that job began. It now submits once more after
  the success, which runs the check.
- The check made the client's own retransmission fail when another job had replaced the output in between. A random
  `submission_id` tells a retransmission from a rerun.

An attempt may replace a dataset or an export without `--replace` only if that carries the ID of another attempt of the same job.
This needs no history, so it still works after the job has been forgotten.

## The size of the history

The history had a second limit of 8 MiB, which a few `put` jobs with long argument lists, or some hundred jobs with many events,
reached long before the documented 1,000 jobs. Lists now move to the detail record, which keeps that limit, and a CRC-64 of
the arguments stands for the request.
