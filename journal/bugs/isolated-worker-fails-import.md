# An isolated worker fails a shared import with parity

**Found by.** A tester of the fixes, which is a model.

**Symptom.** The import failed after eight attempts, although all other workers could read its files.

**Cause.** Only `sort`, `put` and `generate` evicted a holder that reaches no accumulator.

**Fix.** An import evicts it too, if other workers can read all of the files.

**Cost.** The eviction follows the failed attempts to encode.

**Tests.** `test_shared_import_avoids_an_isolated_worker`.
