# `sort-file /dev/fd/5 -` read its own output if descriptor 5 was closed

**Found by.** A model that read the code.

**Symptom.** With stdout redirected to a file, the command sorted no records and exited with 0. With a pipe it hung.

**Cause.** The client's duplicate of stdout had taken the number 5. It lacked `FD_CLOEXEC`, and so counted as inherited. An
input path to any other descriptor of the client was opened as well.

**Fix.** The duplicate has the flag, and an input that names a descriptor with that flag is refused, as an output already was.

**Cost.** Three more system calls for each input file of `put` and `sort-file`.

**Test.** `test_closed_descriptor_is_refused_although_the_client_reuses_its_number` in test_inherited_input.py.
