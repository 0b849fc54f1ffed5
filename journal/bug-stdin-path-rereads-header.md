# `put NAME /dev/stdin` read a header that the shell had consumed

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** In `{ read header; pipesort put raw /dev/stdin; } < FILE`, the header became a record. `sort-file` had the same fault.

**Cause.** The path of a regular file is opened again, at offset 0.

**Fix.** Such a path is refused unless stdin is at offset 0. Reading from the offset was rejected: a program that passes a
file which it has just written would silently load nothing.

**Cost.** That program has to rewind the file, or pass its path.

**Test.** `test_path_of_stdin_does_not_read_a_consumed_header_again` in test_inherited_input.py.
