# A small sort put both replicas into one rack

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** Without any fault, the output of a small sort did not survive a rack.

**Cause.** A small sort runs on a few workers and the holders of its input. If most of those were in one rack, the
placement gave up crossing racks.

**Fix.** The step before the commit judges by the whole cluster, and copies such files to another rack.

**Cost.** A third copy of those files until a repair removes it.

**Tests.** test_small_sort_racks.py, whose case with replicas fails on 0.4.1.
