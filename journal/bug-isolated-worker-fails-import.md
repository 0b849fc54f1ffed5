# An isolated worker fails a shared import with parity

**Found by.** A tester of the fixes, which is a model.

**Symptom.** The import failed after eight attempts, although all other workers could read its files.

**Cause.** Only `sort`, `put` and `generate` evict a holder that reaches no accumulator.

**State.** Open. No fix was tried.

**Tests.** The expected failure `test_shared_import_avoids_an_isolated_worker`.
