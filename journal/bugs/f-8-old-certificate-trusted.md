# F-8: Named clients trust the old certificate after a rotation

**Found by.** An independent tester, which is a model, in the part `operator`.

**Symptom.** After all three stages, `ls` sent its new token to a server with the old certificate.

**Cause.** Clients get their credentials in the first stage, when servers still present the old certificate. Their
`ca.pem` therefore has both authorities, and no later step replaced it.

**Fix.** A named client trusts only the last authority in its `ca.pem`, and names it in the TLS extension
`certificate_authorities`. A server in the first stage then presents the new certificate. Existing directories need no
change. Prometheus and curl do not send the extension and need both authorities, so the runbook and the command tell the
operator to replace their `ca.pem` at the end.

**Rejected.** Cross-signing. The old authority's key is discarded, and a signature of the old authority by the new one
would serve the holder of the old key too.

**Cost.** A named client reads `ca.pem` once more for each connection to the API.

**Test.** `test_named_client_works_in_each_stage_and_refuses_the_old_certificate` in `test_rotation.py`.
