# With a worker down, a replacement drops rack protection

**Found by.** A tester of the fixes, which is a model.

**Symptom.** On 17 workers in 8 racks, one of them down, a merge replaced a history that survived a rack by one that did
not.

**Cause.** Only the live workers decide whether rack protection is required.

**State.** Open. No fix was tried.

**Tests.** The expected failure `test_replacement_keeps_rack_protection`.
