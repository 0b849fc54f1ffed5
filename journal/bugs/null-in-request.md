# The API took a null for an omitted value

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** A merge with `"inputs": [null, "feed"]` replaced the history by the feed, and `"keep_count": null` kept nothing.

**Cause.** The JSON reader skipped every null, although `openapi.yaml` allows none.

**Fix.** A request with a null gets status 400, which names the field. Responses may still have nulls.

**Cost.** A program that sends null for an optional field must omit the field.

**Tests.** test_api_nulls.py fails without the fix.
