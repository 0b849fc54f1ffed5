# `nodes retire` took readers from a shared import

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** After a retirement, two lost workers failed `get` of an `import --shared`, although a live worker saw all
files.

**Cause.** The repair unlisted the draining reader, and added none, because the replica count is 1.

**Fix.** A repair first asks other workers to confirm each shared file that has a draining or removed reader, and lists
those that do.

**Cost.** One more round trip for each new reader.

**Tests.** `test_shared_import_gets_other_readers` in test_drained_state.py.
