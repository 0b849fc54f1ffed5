# F-15: `get` left a hidden file or failed on a pipe, and an error named no file

**Found by.** Independent testers of the user's commands and of the connectors, which are models.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `SIGHUP`, `get` left records in a hidden file | Only a destructor removed it | The file has no name until it is complete. For file systems without `O_TMPFILE`, `SIGHUP` interrupts a command as `SIGTERM` does, unless it is ignored |
| `get` failed on a non-blocking pipe | `EAGAIN` counted as an error | It waits until the pipe has room |
| After `put` or `import --parity`, the error for an invalid number had only an index into the dataset | The manifest did not list the copied files | It has their paths and record counts |

**Cost.** Such a manifest grows by its paths. They are limited to the first 20,000 files and 2 MiB, because the leader
keeps every manifest in memory; records beyond them, and those of older datasets, still get only an index. The list
shares the element limit of the commit request, so a `put` has at most 980,000 files and replicas instead of 1,000,000.

**Tests.** `test_killed_get_leaves_no_file`, `test_full_nonblocking_pipe_is_waited_for`,
`test_hangup_leaves_no_file_on_a_file_system_without_anonymous_files` and
`test_invalid_number_in_a_copy_is_located_in_its_source`, each of which fails without its fix.
