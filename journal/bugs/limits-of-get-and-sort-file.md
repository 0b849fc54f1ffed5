# Four defects at the limits of `get` and `sort-file`

**Found by.** Independent testers, which are models, as leads without a script. All four were reproduced.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--record-size 49.5` sorted records of 50 bytes | All sizes were rounded | The sizes of records, headers and trailers must be whole numbers of bytes | `test_fraction_of_a_byte_is_refused` |
| With keys of 1 MB, `sort-file` used up to 272 MiB of its 256 | The plan omitted the keys that the order check copies | It reserves 12 keys, and 8 for each thread | `test_long_keys_stay_within_the_memory` |
| `sort-file` exited with 1 instead of 3 if the runs of a stream did not fit | Only the checks of known sizes refused | Every lack of space does | `test_stream_whose_runs_do_not_fit_is_refused` |
| In a directory without read permission, `get` wrote its file and then exited with 1. `sort-file` reported 0 available bytes | Such a directory cannot be opened for `fsync` | `get` calls `syncfs` there. `sort-file` exits with 2, and names the permission | `test_directory_without_read_permission_is_written_or_named_in_the_error` |

A first fix of the memory reserved 24 keys for any number of threads. One run with eight threads still took 266 MiB.

**Cost.** With keys of 1 MB, `sort-file` has fewer threads, and less memory for its runs.
