# C-10: `DELETE` ignored a `dataset_id` in its body

Independent testers, which are models, found it in release 0.4.1 (parts: guards).

**Symptom.** The request removed a newer generation than the one that it named.

**Cause.** Routes without a request document did not look at the body.

**Fix.** Such routes that change anything refuse every field. A test of that fix showed that cpp-httplib skips the
chunked body of a `DELETE`, so that is refused too.

**Cost.** None.

**Tests.** `test_exit_codes.py`: `test_route_without_a_request_document_refuses_fields`,
`test_chunked_body_of_a_removal_is_not_ignored`.
