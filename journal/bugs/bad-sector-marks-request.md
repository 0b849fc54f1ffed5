# One bad sector marked up to 4 MiB as damaged

**Found by.** A reading of the code.

**Symptom.** Two replicas had one bad sector each, 32 KiB apart. `ls` showed the dataset as `unavailable`, although `get`
and a repair could read all of it.

**Cause.** A bad sector fails a whole request, and the request's range went into the damage log. The tests only had bad
checksums, and files that were unreadable as a whole.

**Fix.** The reader reads the blocks of such a request one by one, and logs those that fail. The first fix logged the rest
of the request at the second failure, so an independent tester of the operator's tools, which is a model, got `unavailable`
from two adjacent bad blocks. The search now continues from the end of the request, and gives up at the fourth failure. That is
exact for one contiguous range of any size, and for any three blocks. Otherwise the unchecked blocks count as bad until the file is
replaced, which is open: no scrub narrows a range (the expected failure `FindsFourScatteredBlocksExactly`).
A bisection would need fewer reads, but eight that fail, and each of those can take
seconds on a hard disk. The disk emulation has `unreadable_offset`.

**Cost.** Up to 256 small reads, up to four of which fail, before the read goes to another replica.

**Test.** `test_repair_combines_replicas_whose_bad_sectors_fail_the_same_request` in test_known_damage.py, and
`BadSectorSearchTest`.
