# A-1: A recovery round published wrong parity and corrupt records

**Found by.** Independent testers of recovery and of the sort's core, which are models.

**Symptom.** After one lost worker, a sort failed with records out of order, or succeeded with wrong parity and
`SURVIVES 2`, or succeeded with corrupt records. Lookups then returned other records with exit code 0, and `repair
--scrub` called the dataset healthy.

**Cause.** A round without memory for an accumulator chose stripes that were not whole parity units. A later round had
that memory, and inherited the stripe size. It sent each stripe from the index of the unit in which it starts, so rows
held shifted bytes. It also rounded the size of its buffers down, so its copy of a stripe overflowed into the next
buffer. Three checks missed that:

- The proof had checked the next stripe before it was overwritten, while it waited for its disk. For unaligned stripes,
  and for blocks that two merge threads share, the stored checksums were computed after the proof too.
- A lookup did notice the bad block, and rebuilt it from parity. The checksums in a parity file cover the bytes that
  were sent, but not their position, so the shifted bytes passed.
- The scrub rebuilt the file in the same way, with new checksums. It then found that parity and data differed, trusted
  the data, and encoded it again.

**Fix.** `choose_stripe_layout` accepts any inherited size. A member sends units only for stripes of whole units, and
its output is otherwise encoded before the commit. If the stripes do not fit its memory, it takes a divisor; see
[A-5](a-5-recovery-memory.md). The only other inherited setting is the unit size, which the memory plan takes as an
input. The writer derives a unit's index from the file's size, and throws unless offset and buffer fit.

- The merge computes the checksums of all blocks before it checks the records. When a stripe's transfers have ended,
  `StripeVerifier` compares its buffer with them. A difference fails the task, and another round sorts the range.
- When a manifest of 0.4.0 or 0.4.1 is loaded, each group with a file whose stripes are not whole units is marked as
  unverified. It counts for no tolerated loss, so a repair replaces it. Clients do not rebuild from it. A repair does,
  but keeps the partition unreadable until it has the right tally. The first version instead erased the parity of files
  with a boundary unit in two rows. A tester, which is a model, showed that this both discarded right parity after an
  earlier repair, and missed wrong parity.
- A scrub compares each sorted partition with the tally of its proof. One that differs is marked in the manifest. The
  scrub exits with 1, the dataset is `unavailable`, and readers refuse that partition.

The first verifier read a buffer when the pool handed it out again. That raised a false alarm after a disk had failed,
because the pool replaces memory that such a disk may still use. It therefore runs before the release.

With that first version, the tester's script was run
24 times with 0.4.1. Three runs published corrupt records, and had one or two wrong lookups
each. Their clusters were then started with the new program, one of them after a scrub by 0.4.1. In all three, `repair
--scrub` exited with 1, the dataset was `unavailable`, and no lookup was wrong afterwards. Before that scrub, only the
dataset that 0.4.1 had already rebuilt still gave a wrong lookup.

**Cost.** One more CRC-32 pass over a sort's output, or up to three for record sizes that give unaligned stripes. Its
time was not measured. A scrub reads a sorted dataset once more. Records that 0.4.0 or 0.4.1 has corrupted can be
restored only by sorting their input again.

**Tests.** `test_parity_that_only_the_recovery_round_has_memory_for_is_right` in test_changed_round_settings.py, which
fails on 0.4.1. `ContinuedRoundTest` draws 20,000 pairs of rounds. `StripeVerificationTest`. test_damaged_upgrade.py
opens a cluster in which 0.4.1 has published wrong parity. Its corrupt records are made by changing a block together
with its checksum, because the overflow depends on a race.
