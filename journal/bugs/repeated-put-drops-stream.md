# A repeated `put` replaced its dataset without the records of its stream

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** `put raw first.dat - --replace --job-id load` was repeated, and its job was forgotten while the client compared the stream.
The command exited with 0, and `raw` had only the file's records.

**Cause.** The comparison consumes the stream, and ends with a second submission. That created a new job, for which the client uploaded
its inputs, with the stream at its end.

**Fix.** If that submission returns any unfinished job and an input is a stream, the client cancels its own job, and exits with 1.
Asking only for a commit instead was rejected, because that does not check whether the dataset still exists.

**Cost.** The ID then belongs to a cancelled job, so the next run needs `--retry-failed`, as the message says.

**Test.** `test_repeated_put_does_not_upload_a_stream_that_it_has_compared` in test_job_identity.py.
