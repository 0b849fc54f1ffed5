# F-7: A revoked or narrowed token keeps access

**Found by.** Independent testers, which are models, in the parts `guards` and `leads`.

**Symptom.** A download went on for 8 s after its revocation and succeeded, and a longer one exited with 5 instead of 3.
A narrower token committed the `put` of an earlier token with its name. An unused token from a clock that was five
minutes fast survived its revocation.

**Cause.** Each permission was checked once, when a request or job arrived. A revocation compares its time with the
token's date, which comes from another clock.

**Fix.** A worker closes a revoked client's connections, and checks a lease again before it replies. The leader cancels
the client's uploads, and applies the token's limits to every request on a job. `get` and `put` report the leader's
refusal.

That left a `get` to succeed if its records had left the worker before the worker learned of the revocation. It showed
once at a load of 130, and every time with a `get` that blocks on its output while the worker is paused. The leader
refused the release of the lease, but `get` only logged that. It now releases the lease before it commits its output, and
fails on a refusal.

Once a name has been revoked or the catalog restored, a token that is presented more than 2 s before its date is revoked
for good. A restore revokes every token that the backup lists, whatever its date.

**Still open: no fix is possible.** A token that is dated after the revocation, and is first used after its date, stays
valid. Take two histories with a revocation at time R and a first use after time D > R:

1. Before R, a host with a fast clock creates a token with the date D. It must be refused.
2. At D, a host with a correct clock creates a token with the same name. It must be accepted, because a revocation frees the name.

`token create` reads only the cluster's token, its arguments and the host's clock. These are equal in both histories, and so is
every message that the cluster receives. No rule of the leader tells them apart, whatever the token contains. A fix must therefore
pass something from the revocation to `token create`, and each way to do that refuses valid tokens:

| Design | What stops working |
| --- | --- |
| `token create` registers the token with the leader, or asks it for the name's generation | Creating tokens without a running cluster or a `client.toml`. After a restore that affects every name |
| `token revoke` writes a generation into the credentials directory | Tokens from any other copy of that directory, and all after a revocation through the API. One host needs no fix: the revocation covers the caller's clock |
| A revoked name stays revoked | Replacing a leaked token under its name |

Each breaks the documented sequence `revoke`, `create` for all users, to cover a token that was never used before its
revocation, and was created less than its clock's error before it.

**Failed attempt.** A revocation was dated five minutes ahead. That only moves the boundary, and covers a replacement token that is created within those minutes.
The case of `test_revocation_covers_an_unused_token_from_a_fast_clock` that creates one then failed, and the expected failure stayed.

**Cost.** One more HMAC for each read of a named client. After a revocation, a host whose clock is over 2 s fast creates
tokens that are refused if they are used at once. The error names the clock.

**Test.** `test_revocation.py`, where the open case is an expected failure.
