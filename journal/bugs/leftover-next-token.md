# A leftover next/token gives a client an invalid token

**Found by.** An independent tester, which is a model, by reading the code.

**Symptom.** With the `next` directory of an earlier rotation in place, `credentials token create` wrote a token that
the cluster refused.

**Cause.** It used `next/token` whenever that existed, but copying a later stage over a directory removes no files.

**Fix.** It uses that token only in the first stage, which it determines as the servers do.

**Cost.** None.

**Test.** `test_client_credentials_ignore_the_next_directory_of_an_earlier_rotation` in `test_rotation.py`.
