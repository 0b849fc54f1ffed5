# A slow holder let a returning worker delete a part that had just been restored

**Found by.** An independent tester of the fixes, which is a model. It was a regression of [asking several holders](lost-root-blocks-deferred-removal.md).

**Symptom.** A worker that had missed an `unexport` returned while the root of the second holder hung for 13 s. The export was restored meanwhile,
and the worker then deleted its part.

**Cause.** The first holder's answer was used however old it had become. Only a failed inspection had the others asked again.

**Fix.** An inspection that takes over 2 s does so too, once for each holder, so that the removal ends with several slow roots. A restore within
those 2 s, or during a second delay of the same holder, can still be missed. A tester of the fix, which is a model, showed the latter with two slow holders.

**Test.** `test_restore_during_the_inspection_of_a_hung_holder_keeps_the_missed_part[True]` fails on the old code. The tester's script passes.

**Cost.** N slow holders need N(N+1)/2 inspections: 13 s instead of 7 s for three, and 47 s instead of 14 s for six, in one run each.
