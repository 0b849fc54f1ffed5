# Racks

## Problem

Release 0.3.0 assumed a non-blocking network. With the load of 4:1 uplinks, the default sort took 1.81 x as long, because parity sends about as much across racks as the
exchange, all of it in the merge. Nothing measured or predicted that. The only way to survive a rack was `failure_domain`, which with eight racks makes groups of 6+2.

## Two columns in each rack

| Option | Outcome |
| --- | --- |
| A rack constraint in the ring assignment and its optimizer | Not built. Holders, partners, offloaded units and partial encodings would each have to respect it |
| Divide each rack into two halves, and call each half a failure domain | Chosen. Every path already gives a domain one column, so no ring can break the limit, and the worker's code is unchanged |

The rule "no rack has more than an eighth" fails as soon as one of 400 machines is down. The rule is therefore stated in rings: the largest half needs a ring for each of its members, and that
is accepted while the rings keep 13 members on average, or are no more than without racks. The ring count had to follow. With 384 members it was 24, so a half of 25 would have put two members into
one column, which doubles that ring's parity.

A rebuilt file prefers a rack with fewer than two other columns. With eight racks that is only the lost machine's own rack, so its 49 neighbours take all the writes.

## Parity inside the racks

The planner predicts the sort both ways, and keeps parity inside if that gains 1% and 3 s. With only the first condition, a sort of 2 MB gave up surviving a rack to gain milliseconds. A repair then encodes across racks, through the path that restores reduced parity.

A rack of 50 makes four rings of 12 or 13, whose busiest member writes 20% of parity instead of 14.3%. By arithmetic that is 7 s of a night. Three full rings in each rack and one ring of the 16
remaining members avoid it, and send 4% of the units through the uplinks. The remaining members differ in each layout. Racks of 40 would send 20%, so they keep three rings of their own.

A sort that replaces its own input always crosses racks. Otherwise a history would have no copy outside one rack until the repair ends.
Replacing another dataset does not force that: the user asked to delete its records, and those of the output remain in the input, whose protection is unchanged.

The groups of a two-hop exchange followed hosts, so both hops could pass the uplinks, while the model counted one. They now follow the racks.

## The emulated uplink

The workers of a rack are separate processes. A proxy process would double the CPU time of every byte, and a fixed share for each worker would not let a busy one use what the others leave. They share two
atomic timestamps in a mapped file instead. A process charges whole turns of 0.5 ms. Charging each transfer would make every grant wait for a turn of all other processes.

The greeting has a hash of the rack's name. It was meant for the emulation alone, but it also lets production count uplink bytes, which `status` needs.

## Measurement

A worker used to measure its link by a connection to itself, which works only if the link is emulated. Measuring against a peer needs someone to choose pairs, so the leader does it, outside the job queue. A job
would have appeared in every listing, and could not give way to a user's job.

| Cluster | Real link, uplink (MB/s) | Measured links | Measured uplinks |
| --- | --- | --- | --- |
| 16 local workers in 4 racks, machine load 100 | 31.25, 26 | 30.6 to 32.7 | 25.8 to 26.2 |
| 400 local workers in 8 racks; `cluster start` took 6.7 s | 2, 33 | 2.0 to 2.1 for 95%; the lowest 0.9 | 32.9 to 33.1 |
| 64 machines in 4 racks, limited from outside, three starts | 31.25, 106 | 23.4 to 33.9, median 31.8 | 96.7 to 111.1 |

- The first version counted acknowledged calls. Behind 600 kB/s, a call of 64 KiB to each of seven peers takes 3.8 s, about the step's timeout. It now counts sent bytes.
- Of the 400 workers, eight were measured while the others still started, and probably had the low rates. Links below two thirds of the best are now measured again along with new workers.
- On unthrottled loopback the rates differ by a factor of four. They describe the processors.

## Results

`ratio`, `heavy-keys`, output with parity, TLS, on 64 one-core virtual machines in 4 racks. The network limits each pair of racks to 283 Mb/s, which is 106 MB/s for a rack. All finished outputs were verified. The runs
were not alternated, and those without a limit used the first version.

| Version | Seconds | Predicted | First pass |
| --- | --- | --- | --- |
| No limit | 68.4, 68.3 | 66.6 | 21.6 |
| Parity inside the racks, and withholding for the uplinks | 114.8, 79.7 | 69.1 | 26.1, 27.2 |
| The planner expects 90% of an uplink; offloads end with the lag | 99.4, 72.5, and one stopped at 90 s in its second round | 70.8 | 25.5, 24.9 |
| More evidence before a slow processor is left out; a saturated uplink counts as utilization | 76.0, 73.1, 73.0 | 72.9 | 25.0, 22.5, 23.2 |

The last row is 1.07 to 1.11 x the time without a limit, against a target of 1.18, and within 4.3% of its prediction.

**Three of the first five runs left out a worker for its processor**, at 37% to 54% of "the speed that it needs", and each passed its probe a second later. In the run of 99.4 s, the first pass had taken only 0.6 s more than
usual. The judge divides by the typical worker's utilization, and disks that wait for an uplink are idle. Two changes came together in the last row, so their separate gains are unknown. Three runs are also too few to
say that it no longer happens.

**A wrong guess:** I attributed the long first pass to chunks without a step being read first, and computed 25.1 s for that order, which matched the local 25.06 s. But the steps were mixed already. The utilization history
shows saturated uplinks in the middle of the pass, and about two idle seconds at each end. Hence the factor of 0.9. A part of that loss is fixed, so the factor is probably too cautious for a pass of 125 s.

With emulated uplinks, 32 local workers in 2 racks at 70.7 MB/s have the same load for each worker. One run each, on a busy machine: 65.7 s without racks; 69.8 s, predicted 66.8, with the whole rate; and 70.2 s, predicted 70.6, with 90%. There
the factor corrects only the prediction: the first pass fell from 25.1 to 22.8 s, and the merge rose from 43.1 to 45.5 s. 64 workers with emulated uplinks were not run.

With 400 local workers in 8 racks, 800 MB and one worker killed, the sort kept its parity inside the racks, and the background repair took 4 s. After that a whole rack was killed, and `verify` passed.

## A fault that slow uplinks exposed

With 40 workers behind uplinks of 600 kB/s and a failure timeout of 3 s, the sort evicted a healthy worker in round after round. A probe cannot overtake a frame that has begun, and a frame took
longer than the timeout. Its receiver had no reason to send anything meanwhile, and so seemed silent. A receiver now answers by itself while a frame arrives slowly. With the needed link rate also limited by the measured
uplinks, the test fell from 87 s to 13 s.

## Not done

- Replicas always cross racks, also behind slow uplinks, and repair does not move older ones.
- The rebuilding of a missing worker's input reads across racks, which groups across racks make unavoidable.
