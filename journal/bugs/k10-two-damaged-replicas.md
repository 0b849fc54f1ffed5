# K10: Two damaged replicas did not complete each other

**Found by.** It was a limit in the manual.

**Symptom.** Jobs refused a file whose replicas each had a bad block. A repair failed if the blocks lay within 4 MiB.

**Cause.** A reader took each request from one replica, and jobs used only undamaged replicas.

**Fix.** A reader halves a request that two replicas have failed, down to one record. `verify` and `export` read damaged
replicas in that way. A repair reads them as bytes, since one record can touch both bad blocks. A sort scans each file
on one holder, so it waits for that repair.

**Cost.** A sort of such a file waits for `repair_delay` and the repair.

**Tests.** The tests that call `damage_both_replicas` in test_known_damage.py.
