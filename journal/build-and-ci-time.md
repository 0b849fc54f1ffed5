# Build and CI time

## Problem

CI compiles about 370 files three times (optimized, AddressSanitizer with UBSan, ThreadSanitizer) and parses them again
with clang-tidy. It must finish within 90 minutes, and its machine may have only two CPUs.

All figures are single runs on a 32-core virtual machine that was busy with other work, which inflates CPU times.

| Step | CPU time |
| --- | --- |
| `make demo` on a minimal Debian 12 root, package installation included | 19 min |
| `make test` on the same, with 267 integration tests | 41 min |
| ThreadSanitizer build | 25 min |
| clang-tidy on all files, with the build of the program that precedes it | 51 min |

## Options

| Option | Result | Decision |
| --- | --- | --- |
| CLI11 in one translation unit, behind `cli/command.h` | Not measured separately | Kept |
| A precompiled header of the standard library, protobuf and spdlog | 14 coordinator files: 52 s to 43 s of CPU | Not kept: 18% does not pay for a second configuration, since clang-tidy and ccache cannot use it |
| Unity builds | Not tried: names in anonymous namespaces would have to be unique across files | |
| Dropping slow clang-tidy checks that rarely apply | They were about 3 s of 8.6 s of matching in a typical file | Kept |
| Skipping clang-tidy and ThreadSanitizer below four CPUs | Removes more than 75 CPU minutes | Kept; CI prints that it skipped them |

The wrong guess was that parsing headers dominates compilation. The precompiled header showed that it does not.

## Sanitizers with Debian's libraries

The libraries are not instrumented, which caused each of these.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A crash in JSON output of map fields under ThreadSanitizer | `__SANITIZE_THREAD__` adds a member to protobuf's `MapFieldBase`, so the layout differed from libprotobuf's | Undefine the macro, and define `_GLIBCXX_TSAN` directly |
| Races on exceptions passed between threads, and on spdlog's registry | The reference count and the static guard are inside the libraries | `tests/thread_sanitizer.supp` |

## 0.3.0: 1,019 unit tests and 749 integration tests

Single runs of `.ci/run` on a clean checkout, with 32 cores and no compiler cache. [flaky-tests.md](flaky-tests.md) has the
changes to the order and the processes of the tests.

| Stage, seconds | One after the other | Sanitized programs built on idle CPUs from the start |
| --- | --- | --- |
| lint, test | 418 | 497 |
| fuzz, tidy | 189 | 175 |
| address | 301 | 136 |
| thread | 270 | 170 |
| All | 1,178 | 978 |

A fault-injection run on eight clusters shared the machine for the first four minutes of the second column. Running the two
sanitizers' integration tests at the same time would save another minute, but would double the load under timeouts of 2 s.

## 0.4.0: a unity build and a quick `make test`

The unity build, in batches of 12 files, takes 17.4 to 19.4 CPU-minutes for all targets on a loaded machine, against about 43
before. `make test` now runs all unit tests, a tenth of the simulated fault histories, and the integration tests marked `core`.

This is a single run of `taskset -c 30,31 make test` on a clean clone of 0385be1, without a compiler cache. Other work loaded the
remaining cores for about half of it.

| Step | Seconds |
| --- | --- |
| Configuration and build (the remainder) | 558 |
| 1,195 unit tests | 211 |
| 92 integration tests | 325 |
| All | 1,093 |

That is 18.2 minutes, and misses the target of 15. The build takes half of the time. On two cores the tests run one at a time, so
two at a time is the next thing to try; it has not been measured, and it raises the load under the tests' timeouts.

## 0.4.1: compiling while the integration tests wait

`make test` now builds the program, runs the integration tests while the unit tests compile at the lowest priority, and then runs
one unit test for each CPU. This is a single run of `taskset -c 30,31 make test` on a clean copy of 63dadce with these changes,
without a compiler cache. Other work used some of the remaining cores.

| Step | 0.4.0, seconds | 0.4.1, seconds |
| --- | --- | --- |
| Configuration, and compilation that no test overlaps | 558 | 315 |
| 92 integration tests | 325 | 359 |
| Unit tests (1,195 one at a time, then 1,199 two at a time) | 211 | 122 |
| All | 1,093 | 796 |

That is 13.3 minutes. The overlap gains 209 s, and the parallel unit tests gain 89 s. Two integration tests at a time were not tried,
because the target is met without raising the load under their timeouts.

### The critical path of `.ci/run`

The stages ran one after the other. These are the times of a run of 0.4.0 on 32 cores.

| Stage | Seconds | Largest part |
| --- | --- | --- |
| lint | 11 | |
| test | 496 | The 841 integration tests that are not marked `core`, 319 s |
| fuzz | 17 | |
| tidy | 164 | |
| address | 162 | Unit tests 69 s, integration tests 92 s |
| thread | 282 | Unit tests 203 s, of which one test took 136 s and was number 1,153 of 1,199 |
| All | 1,132 | |

| Change | Projected gain |
| --- | --- |
| clang-tidy runs on idle CPUs after the sanitized builds, and the last stage only collects its result | Up to 164 s |
| CTest starts the longest unit tests first | Up to 67 s in `thread`, and 30 s in `address` |

The projected total is about 870 s. It is not a measurement: the whole script was not run with these changes. The new order of the
unit tests was observed under ThreadSanitizer. With clang-tidy restricted to one file, the stage `tidy` passed, and failed after a
naming error was added to that file.
