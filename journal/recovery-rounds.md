# Recovery: resend within the round, or restart it

## Problem

A worker is lost during the exchange. Its records have reached some receivers in part, and its own range is gone.

## Options (arithmetic for `ratio`, 16 nodes, in units of T2)

| Option | Added time | Note |
| --- | --- | --- |
| Restart the round on the survivors | 0.09 + time so far (0 to 0.40) | Simplest. Mean 0.29, worst 0.49 |
| Survivors continue; replicas resend; a second round redoes the lost range | 0.31 at any moment | Chosen: the worst case is what a deadline needs |

Restart is better for a loss in the first fifth of the job. Choosing between the two by progress would gain about 0.1 x
T2 on one night in a hundred, and was left out.

## What made resending cheap

The first sketch tallied the input per chunk, so that rereads could replace lost tallies: 1.25 million chunk records at
the coordinator for 40 TB. It is not needed. A round that loses a member always leaves a missing range, the next round
scans the whole input again, and so the last round is always a clean scan. Each member reports one tally, and one number
that proves coverage: the sum of H(end) - H(start) over its chunks telescopes to H(N) - H(0) exactly when the chunks
tile the input. The coordinator keeps no state per chunk.

## Sealing and stealing: two races found on paper

End markers carry an epoch, the number of members that have left. The first rule was "seal when every live sender's
marker has at least my epoch". With chunk stealing it loses records: thief T has sent its marker for epoch 0, moves to
epoch 1 and steals an original chunk from V; V then sends marker 1; a receiver still in epoch 0 sees T:0 and V:1, and
seals before T has sent the chunk. The same happens if T, in epoch 1, steals from V in epoch 0. Both disappear with two
rules: markers must equal the receiver's epoch exactly, and an owner gives chunks only to a thief in its own epoch.

A steal request that times out has an unknown outcome. The thief reports the owner as unreachable and withholds its
marker. Whichever of the two then leaves the round, the chunk is read again: by the owner, or by the adopter.

## Memory after sealing

A sealed member has given its read buffers to the merge, yet it can be told to resend if another receiver missed the lost
member's marker. Keeping a reserve for that would cost retention on every night. It resends after its merge instead,
which costs time only in a window of milliseconds around the barrier.
