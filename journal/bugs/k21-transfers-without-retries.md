# K21: `put` and `get` failed after a pause or a broken connection

**Found by.** The manual, which stated the pause as a limit, and [the check of 0.3.0](../independent-check-0.3.0.md). Independent
testers, which are models, saw it again.

**Symptom.** A worker that needed memory disconnected a paused client. Its `put` then failed even with two replicas, and so did a
`get` of one copy. `put --parity` failed on any fault of a target. An `export` of one copy fails at once where a sort waits.

**Cause.** Clients could only turn to another replica, and a `put` with parity had one copy until its upload had ended.

**Fix.**

- A `get` resumes, as in [E-8](e-8-get-ignores-returned-worker.md).
- A `put` repeats each failed call once. A worker therefore tracks written ranges instead of a byte count, refuses a write
  once the file is being truncated, and remembers its latest 4,096 commits.
- `put --parity` uploads two replicas, encodes from the first, and starts the encoding over from the second if the first is
  lost. The publication deletes the other. Uploading lost files again was rejected, because a stream cannot be read twice.
- An `export` waits in the queue for up to `input_wait_timeout`. A wait in the running job was rejected, because it would
  exclude other exports, and imports.

The first version crashed a cancelled `put` in the chaos test. A repeated call ran after its `RpcClient` had been destroyed,
whose destructor assumed that the event loop runs posted functions in order. It counts them instead.

A later tester, which is a model, showed that a rolling restart still failed a `put`, because an open file never gets
back a replica. The client of a `put` of files now allocates such a file anew and uploads it again, in up to four rounds
(`test_put_restarts.py`). A client that reaches no worker therefore takes up to five times as long to fail.

Above 64 GiB, the confirmation that precedes the encoding failed the job if a live worker had lost a first replica. It
turns to the second too (`PutJobTest.LargePutWithParityUsesTheSecondReplicaOfAMissingFile`).

**Cost.** `put --parity` sends and writes its records twice, as the default `put` does. A paused worker delays a `put` by 20 s
instead of 10.

**Open.** A stream cannot be read again, so its `put` fails if all targets of an open file restart. Keeping each file in
memory until it is synced would take up to four times the client's buffers. The second replica is used only for up to [a sixth of the free space](second-replicas-take-parity-space.md).

**Tests.** `test_transfers_of_one_copy_outlast_a_broken_connection`, `test_put_with_parity_survives_the_loss_of_a_target`, the
tests of paused clients in `test_transfers.py`, and `RepeatedWriteTest`.
`test_export_of_one_copy_waits_for_its_worker_as_a_sort_does` covers the export.
