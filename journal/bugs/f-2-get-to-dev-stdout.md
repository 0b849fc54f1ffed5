# F-2: `get NAME /dev/stdout` added text to the records, or replaced the redirected file

**Found by.** Independent testers of the user's commands and of the connectors, which are models.

**Symptom.** A pipe received the status line after the records. With `>>`, the file lost everything that it had.

**Cause.** `get` knew only `-` as stdout. It resolved `/dev/stdout` to the redirected file, and renamed a new file over
it. `sort-file` had its own code, which knew stdout, but had the same fault with `/dev/fd/3`.

**Fix.** Both use `io::resolve_output`. It follows links one at a time, and duplicates the descriptor if one leads to
`/proc/self/fd`. A descriptor that was not inherited is refused, since it could be one of the program's own sockets.

**Cost.** None.

**Tests.** `test_dev_stdout_gets_only_records` and `test_descriptor_is_appended_to` in test_output_files.py, which fail
on 0.4.1.
