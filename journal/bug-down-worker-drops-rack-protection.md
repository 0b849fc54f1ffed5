# With a worker down, a replacement drops rack protection

**Found by.** A tester of the fixes, which is a model.

**Symptom.** On 17 workers in 8 racks, one of them down, a merge replaced a history that survived a rack by one that did
not.

The same happened without a fault on four racks, where default parity replaced replicas, and in `put` and `generate`. An
independent tester of the core, which is a model, showed it with replicas on two racks of two workers, one of them down.

**Cause.** Rack protection was required only where the live workers could give it in nearly the same space.

**Fix.** A replacement of a dataset that survives a rack gets `keeps_rack_protection` in its header, and passes that on.
Its parity groups then have at most two columns in a rack however narrow they become, and its replicas cross racks of up
to 75% of the live workers. Rounds, reservations, the commit and repairs all follow that field. If the output still does
not survive a rack while the old dataset does, the job fails. A cluster with over 60% of its workers in one rack has no
rack protection, as before.

Failing whenever wide groups are impossible would let one dead worker fail every merge. Keeping replicas would not help a
history that has parity already.

**Cost.** Such a history has 33% of parity on four racks and 100% on two, and its parity always crosses the uplinks.
`put`, `import` and `generate` may encode it twice. The header has a new field.

**Tests.** test_replacement_racks.py.
