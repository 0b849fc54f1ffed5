# Many files near the memory limit: a refused export, and a sort that hangs

**Found by.** The refusal by an independent tester of the clients, which is a model. The hang by a search for the least memory
that shows the refusal.

**Symptom.** An import of 200,000 files on a worker of 256 MiB could not be exported. With 20,000 files on one worker:

| `memory` in MiB | `import` | `sort` | `export` |
| --- | --- | --- | --- |
| 60 | Refused | | |
| 64, 66, 67 | Succeeds | Refused | Refused |
| 68, 69 | Succeeds | Hangs in `exchange`, for at least 3 minutes at 68 | Refused |
| 70 | Succeeds | Hangs | Accepted |
| 72, 76 | Succeeds | Succeeds | Succeeds |

A sort by 0.4.1 had not ended after 12 s at 69 MiB either.

**Cause.** The task of an export has a larger estimate for each file than the listing of an import.

In the hang, `RunStore` waits in `MemoryArena::allocate_multiple`, and all other stages wait behind it. The sort plans for the
limit less the share of its heap, which `check_task_heap` let fall to 48 MiB. Below 53 MiB, `get_arena_bytes` returns its floor of
23 MiB, which is more than the real arena has left: at 68 MiB, that is 38 MiB less 19 MiB for the list of files.

**Fix.** A round needs 53 MiB beside the share of its heap, so the refusal names a size that works.

**Cost.** A sort of many files is refused within 5 MiB of the earlier limit, although it could succeed near the upper end, as at 72 MiB.

**Open.** The refused export loses no data, and no fix was tried.

**Tests.** `test_sort_ends_with_the_memory_that_its_refusal_names` in test_many_files.py hangs without the fix. The export has the
expected failure `test_imported_files_can_be_exported_with_the_same_memory`.
