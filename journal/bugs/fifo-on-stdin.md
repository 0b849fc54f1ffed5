# `put NAME /dev/stdin` hung on a FIFO whose writer had finished

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** `put NAME /dev/stdin < FIFO` read the records, and never ended. `-` worked. `sort-file` had the same fault.

**Cause.** The path was opened again. A new reader of a FIFO gets no end of file from `poll` until a further writer has come
and gone.

**Fix.** A stream whose path names a descriptor of the process, such as `/dev/stdin` or `/dev/fd/3`, is read through it.

**Cost.** The links in the path of a stream are resolved once more.

**Test.** test_inherited_input.py.
