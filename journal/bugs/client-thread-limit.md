# A client at its thread limit hung, or left its `put` running

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** With `RLIMIT_NPROC` at 7, `get` and `put` never ended. At other low limits, `put` exited with 1, but its job stayed `running`.

**Cause.** If `run_with_keep_alive` could not create its second thread, it destroyed the stop callback of the first before it joined that.
And the client cancelled its job only for an `Error`, which `std::system_error` is not.

**Fix.** The keep-alive thread owns its callback. Any exception of an upload cancels the client's own job.

**Open.** Another such tester found that `mount` hangs if it cannot create the threads of its pools. By reading, the constructor of Asio's pool then joins
threads that nothing stops. No fix was tried. The expected failure is `test_mount_ends_if_it_cannot_create_its_threads`.

**Test.** `test_put_that_cannot_start_its_transfer_ends_and_cancels_its_job` in test_client_limits.py.
