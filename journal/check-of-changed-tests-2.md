# A check of the tests that changed since ab9eb25a

The question for each of the 59 modified or renamed files was whether it is as strict as before. None was deleted. Most changes add a test, share a set-up, or
turn an expected failure into an ordinary test. All runs had load averages of 80 to 130 on 32 cores.

## Strictness

| Change | Finding | Action |
| --- | --- | --- |
| A compressed sort reserves at least as much as a plain one, instead of equally much | Loosened for all routes, although only merge groups differ: compression takes memory from their buckets | Equality again for the other routes, and an upper limit for merge groups |
| A failed replacement in S3 compares the objects' contents after a wait | Needed only once the marker was deleted | The other cases compare the objects at once again |
| `verify --input` gets other records with the same keys | The old input with other keys was no longer tested | Both are tested |
| The long chaos runs are no longer lenient expected failures | They excuse exactly the same late jobs. Two deterministic expected failures have those defects | None |
| A sort with two replicas continues during the repair of its input | New behavior, with more assertions. `test_merge_group_faults.py` still has the wait | None |
| Three replacements beside a large rack succeed instead of being refused | New behavior. The tests now also read the output without that rack | None |
| A merge may read a segment twice after a loss | New behavior. Another test requires one read where that is cheaper | None |
| Planned shares no longer grow for fast members, and the busiest source reads 1 instead of 13.5 / 14 | New behavior, with exact values as before | None |
| One thread gets twice the disks before the model drops compression | The codec is faster. The comparison is still exact | None |
| A CSV column without a field is ignored instead of refused | Documented, and tested | None |
| A failover test no longer starts its coordinator | `restart` had already started it, so the call made a second process | None |

## Failures of the whole CI run

| Test | Cause | Fix |
| --- | --- | --- |
| `PutEncodesBetweenDataJobs`, `PutKeepsItsUploadAndEncodesAfterTheJobWithADeadline` | The new reservation of parity gave a stream an entry of zero bytes for each worker. Its commit then waited for a confirmation from each, also from a hung one | Such a stream has no entries again |
| `DocumentsOfAMonitorHaveNoFieldForAKey` | A join has a filter too. Its literals were already hidden | The test expects both filters, and checks that both are hidden |
| `test_whole_reads_of_a_tmpfs_file_succeed_only_with_the_imported_records`, once | A submission waits for the check of a worker whose replica has just been marked. If a tick had already started that check, the worker no longer counted as suspect. The job then failed without the reason, and would also have failed on a restored file | The worker stays suspect until that check ends |
| `test_slow_links_carry_fewer_bytes_of_compressible_records[grouped]` | It looked like chance, but the ratio was 0.80 in every run. Pages are compressed only in time that a sender has waited for a free page. In a merge with small steps it waits for the steps instead, and its pages are too empty to probe. Unequal shares had hidden that | The wait for steps counts, and 32 KiB suffice for a probe |
| `test_large_file_is_divided_by_row_groups[True]`, 2 of 3 runs | The test was wrong. It expects four writers, but an import avoids disks that are three times as slow as the others, and the previous job had measured the host's busy disk | The same assertions on a new cluster with equal, emulated disks |
| `test_example_configurations_form_a_cluster_that_survives_the_runbook` | The headings of the runbook had moved up one level | The test looks for that level |
