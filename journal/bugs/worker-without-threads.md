# One worker that could not create threads failed every sort

**Found by.** An independent tester of the core, which is a model.

**Symptom.** With a limit on one of six workers, a sort of protected data failed at once with "Resource temporarily unavailable".

**Cause.** A task reported any exception that is not an `Error` as permanent.

**Fix.** A failure to create a thread, to allocate or to map memory is transient, so the job goes on without that worker. A
call queue without any thread fails the call. Elsewhere such a failure can still end the worker, which jobs tolerate as a crash.

**Cost.** A job that meets the limit on all workers fails only after its retries.

**Test.** `test_job_survives_a_worker_that_cannot_create_threads`. Its cases `sort` and `generate` fail on 0.4.1.

## A holder that could not confirm its files failed the commit

**Found by.** CI on a loaded machine, in the case `put` of the test above.

**Symptom.** The commit of a put failed after 8 attempts within 50 ms, each with "Resource temporarily unavailable" from
the same worker, although every file had a second replica.

**Cause.** An upload needs no new thread while earlier ones are idle, so the worker stored its files. The confirmation is
a task, which needs one. `PreCommit` replaced only the replicas of holders that were down or had reported them as bad, so
it asked the same holder each time. Sort, generate and import commit through the same code.

**Fix.** After a holder's third failed confirmation, `PreCommit` removes its replicas and restores them on other workers.
If that would lose a file, a job that can write the file again evicts the holder. A put with parity then uses its second
replicas. The first attempt lacked the eviction, and still failed a put with parity, whose files had no parity yet.

**Cost.** A holder that would have answered a fourth attempt has its files copied needlessly.

**Not covered.** The job still fails if such a holder has the only copy of a file that the job cannot write again, or an
imported replica.
Both were reproduced with `RLIMIT_NPROC`: each job failed after 8 attempts. No fix was tried. Their expected failures are
`test_put_of_one_copy_survives_a_holder_without_threads` and `test_import_with_replicas_survives_a_source_without_threads`.

**Test.** `PreCommitTest.ReplacesLiveHolderWhoseConfirmationsKeepFailing` and
`PreCommitTest.EvictsTheOnlyHolderOfAFileIfItCannotConfirmIt` are deterministic.
`test_put_survives_a_worker_that_cannot_create_threads_after_the_upload` failed in 6 of 8 runs without the fix. The limit
can also end the worker, which jobs already tolerated.

## A brief limit hung the worker until its restart

**Found by.** An independent tester of the fixes, which is a model. The review of all thread creations found the other rows.

**Symptom.** After a limit of 2 s during a merge with parity, that sort and the next made no progress. After a limit during a
`get`, the worker served no further read.

**Cause.** Callers changed their state before a call that throws if it gets no thread.

| Place | State that stayed wrong | Fix |
| --- | --- | --- |
| `ThreadPool::post` | It threw, and still ran the function later | It starts the thread first, and throws only if the pool has none |
| `PeerClient::start_call` | `is_monitoring_`, so no peer was probed again | The call goes on, and the next one starts the monitor |
| `ParitySender::send_units` | Unsent units, for which the destructor waited | It counts each unit singly, and takes that back after an exception |
| `PeerService` | `TransferMemory` and `SlowDiskGate` took themselves for busy | The call fails, and their callbacks do not throw |
| `DiskDispatcher::submit`, `LocalReplicaWriter::finish`, `HostResolver` | Pending writes, or an exception on a thread that cannot handle it | They report the error through their result |
| `ManagedDirectory::start_storing_damage` | The file's damage was never stored again | It notes the file after the post |
| `LeaderStore` | Each write rethrew the exception of the previous one, so leader.json stayed old | It only waits for that write |

The worker still exits with 1 if its control thread cannot start the write of leader.json or a dataset command, and systemd
restarts it. That is deliberate: it could neither fence a deposed leader durably nor apply a deletion, and jobs tolerate a
worker that is down better than one that fails every task.

**Cost.** A call that starts without the monitor notices a silent peer only with the next call, or after 10 minutes.

**Tests.** `test_sort_with_parity_survives_a_brief_thread_limit` and `test_worker_serves_reads_after_a_thread_limit` in
test_thread_limits.py. Both hung without the fix. The last three rows have no test of their own.

## A put still failed for one holder

**Found by.** The same tester.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A holder without a free descriptor failed the put at once | `std::random_device` opened /dev/urandom, and its exception counted as permanent | It uses `getentropy` |
| A put that needs every failure domain failed after 8 attempts | The failing holder was the only target for its own files | After it has failed as a target too, it gets no more copies, and the dataset is `degraded` |
| So did a put with parity on three workers | The encoding used the evicted worker, since two parities need three domains | Its last attempt leaves that worker out, and accepts one parity |

**Cost.** Such a dataset has less protection until a repair, as if the worker were down. A replacement still fails instead.

**Tests.** `test_put_survives_a_holder_without_descriptors` and
`test_put_that_needs_every_domain_survives_a_holder_without_threads`. All five cases failed without the fixes.

## A sort that needs every failure domain failed

**Found by.** An independent tester of these fixes, which is a model. It was a regression: the worker used to exit.

**Symptom.** With a limit from the merge on, a default sort on two workers, or `--replicas 3` on three, failed after 8 attempts.

**Cause.** The worker had lost its output replicas in the merge. Without files it failed no confirmation, so it stayed the
only target for the missing copies.

**Fix.** A target whose copy task has failed as a whole four times gets no more copies. Errors of single files, as on a full
disk, do not count.

**Cost.** The dataset is `degraded` until a repair, as if the worker were down. A replacement still fails instead.

**Test.** `PreCommitTest.AcceptsFewerReplicasIfTheOnlyTargetFailsEveryTask`. The tester's sorts succeeded in 12 of 12 runs.
The worker then stopped responding at the publication, and its process took about 60 s to exit. That was [another bug](exit-waits-for-a-call-without-a-thread.md).

**Still open.** With the same limit, `sort --parity` on three workers fails after 24 encodings and about 80 s, with "some units
have no parity", as it did before these fixes. No fix was tried. The expected failure is
`test_sort_with_parity_on_three_workers_survives_a_lasting_thread_limit`.

## A put with parity of more than 64 GiB failed

**Found by.** A reading of the code.

**Symptom and cause.** Such a put confirms the sizes of its files before it plans their parity. That step asked a holder without
threads eight times, and then failed, although each file had a second replica.

**Fix.** From the third failed attempt on, the files of a worker that fails use their second replicas. Neither replica is dropped.

**Cost.** The data of a holder that would have answered a fourth attempt lies on other workers.

**Test.** `PutJobTest.LargePutWithParityUsesTheSecondReplicasOfAHolderWhoseTasksFail`, with simulated workers, up to the start of
the encoding. No real upload of that size was tried.
