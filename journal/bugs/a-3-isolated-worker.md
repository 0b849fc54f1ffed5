# A-3: A worker that was cut off in the merge failed the sort

**Found by.** An independent tester of recovery, which is a model.

**Symptom.** One worker lost its links to all peers after the exchange, but still reached the coordinator. The sort
failed with "some units have no parity". With replicas it succeeded with one copy of that worker's output.

**Cause.** Only the exchange reports broken links. The step before the commit repeated the same encoding, and could
avoid accumulators, but not senders.

**Fix.** If the attempts leave only the files of a minority of the domains with too little protection, their holders are
evicted, and another round sorts those ranges. That needs protected input. An encoding avoids evicted workers, and
blames a failed second parity file on the partner if that has stored no other.

A second tester found that `put --parity` and `generate --parity` still failed. They evict too: the put encodes the second
replicas of those files, and `generate` writes them again.

**Cost.** Four encoding attempts, each of which waits for a timeout, precede the eviction.

**Tests.** test_isolated_member.py, both cases of which fail on 0.4.1, and
`test_parity_is_encoded_without_a_worker_that_is_cut_off_from_its_peers`.
