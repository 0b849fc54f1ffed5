# A `get` lost its lease while its FIFO had no reader

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** `get data FIFO` exited with 1 if `data` was replaced, and the FIFO was opened after more than `read_lease_ttl`.

**Cause.** The client opened its output after it had taken the lease, but before it began to renew it.

**Fix.** It opens the output during the renewals. Opening it before the lease was rejected: a wrong name would be reported only once a reader came.

**Test.** `test_get_renews_its_lease_while_its_fifo_has_no_reader` in test_client_limits.py.
