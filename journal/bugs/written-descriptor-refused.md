# `/dev/fd/N` of a file that was just written was refused

**Found by.** An independent tester of the core, which is a model. Release 0.4.1 does not have it.

**Symptom.** `exec 3>tmp; rm tmp; cat records >&3; pipesort sort-file /dev/fd/3 out` exited with 2, and neither remedy in the message worked.

**Cause.** The [check for a consumed header](stdin-path-rereads-header.md) took the writer's offset for a reader's.

**Fix.** Nothing can have been read through a write-only descriptor, so its file is read whole. The message now names rewinding.

**Open.** A descriptor for both reading and writing is still refused unless it is at offset 0. No fix is possible: a buffered read of the
header of a small file leaves the same flags and offset as writing that file does. Accepting it would load the header as a record.

**Tests.** In test_inherited_input.py, `test_file_is_read_whole_through_the_descriptor_that_has_written_it`, whose case `w+b` is an expected failure, and
`test_writable_descriptor_is_refused_after_a_buffered_read_of_a_header`.
