# `put NAME /dev/stdin` read a header that the shell had consumed

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** In `{ read header; pipesort put raw /dev/stdin; } < FILE`, the header became a record. `sort-file` had the same fault.

**Cause.** The path of a regular file is opened again, at offset 0.

**Fix.** Such a path is refused unless stdin is at offset 0. Reading from the offset was rejected: a program that passes a
file which it has just written would silently load nothing.

The first fix covered only descriptor 0, as a second such tester found. The rule now holds for every inherited descriptor, such as
`/dev/fd/3`, and for `--keys-from`, which still reads stdin from its offset.

**Cost.** That program has to rewind the file, or pass its path, unless the descriptor is [write-only](written-descriptor-refused.md).

**Tests.** `test_path_of_stdin_does_not_read_a_consumed_header_again` and
`test_path_of_any_descriptor_does_not_read_a_consumed_header_again` in test_inherited_input.py.
