# Design review

**Method.** Token-level duplicate detection, cppcheck (`unusedFunction`, `warning`), and scripts that list unused
functions and proto fields, names that are defined twice, includes between layers, tests without an assertion, and
identifiers and options that the manual names but the code lacks. The scans covered the whole tree. Most of `docs/` was
read, but of `src/` only the flagged code and about ten central files.

## Defects

| Finding | Evidence | Fix |
| --- | --- | --- |
| `PendingRead` and `Extent` had different definitions in `sort` and `storage`, and `Role` in `net` and `cli`, all in one namespace | The linker merges inline members by name. The optimized build inlined one of the two destructors, and passed its tests. At `-O0`, `sort-file` of 100 MB in 48 MiB ended with SIGSEGV | Renamed to `PendingScratchRead`, `ScratchExtent` and `ProcessRole`; the same run then succeeded. `.ci/run lint` rejects a type that two headers define |
| The tree did not compile at `-O0` | One `-Wsign-compare` error that optimized builds do not report | An explicit conversion. CI still has no unoptimized build |
| The manual was wrong or stale | A key `lease_ttl` that does not exist; one exported file per partition; the cost model's compression rule and one projection | Corrected |

The includes follow the layer order. No proto field is unused. Every test checks something, four of them through a
function that they call.

## Simplified

- One CRC-32 wrapper replaces those of four layers, one `kDefaultRecordSize` replaces two, and file IDs use the common
  hex parser.
- Removed: the term's write-only event counts, three unused accessors, arrays of tables in the configuration reader, and
  the build's branches for layers without sources or tests.
- Three test files throttled all disks with loops of their own, and now call `Cluster.throttle_workers`.
- Vague or figurative names (`give`, `answer`, `victim`, `DATA`) are replaced.

## Left as it is

| Finding | Why |
| --- | --- |
| `bench/benchmark_cluster.py` repeats about 40 lines of the test harness (run, list, kill) | The harness has no type annotations and fails by assertion, while benchmarks are checked by `mypy --strict`. A common module is the right fix, and was not made |
| `bench/start_host.py` writes configurations and `cluster.json` itself, and `bench/profiles.py` repeats the profiles | `cluster start` is limited to one host. The benchmark's bounds must not come from the planner under test |
| The 20 MiB of process overhead stands in the worker's plan, `sort-file` and one benchmark, and the limit of 256 disks in worker and coordinator | The first are estimates for different programs. The second should be one constant |
| `--threads` allows 1,024, and `threads` in `worker.toml` 4,096 | Both exceed any useful value |
| `MemoryArena::try_allocate`, `get_free_bytes` and `generate_records` have no caller in the product | Tests and benchmarks use them to observe the arena and to make input |
| Two `lock_directory` functions, and three `finish_sort` functions in tests | They differ in blocking, errors and results |
| `coordinator/jobs/job_support.cpp` mixes placement, retries, paths and progress | 150 lines; a split would touch every job |
| Many methods are a single verb (`merge`, `charge`, `withhold`) | The class supplies the noun |
| All layers share one namespace | A namespace per layer would exclude the first defect by construction, but changes every file |

The duplicate detector's 60 largest matches were declarations of the same shape, and two pairs in tests. cppcheck's
lifetime and use-after-move warnings that were inspected are false positives.

## Sensitivity to load

Three of 84 fault tests with real processes failed while a 1,000-worker cluster on the same machine raised the load
average to about 700: two evictions where one is expected, a phase that was not seen within 60 s, and a missing
`member_lost`. They passed before and after, unchanged. Overload is the likely cause, but their logs were not analysed.
