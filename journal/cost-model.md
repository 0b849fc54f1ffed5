# The cost model and the space reservation

**Problem.** `plan` has to be within 10% on hardware and configurations that were not used to build it.

**Options.** Fit a formula to measured runs, or derive the time from the decisions that a sort makes. A fit says nothing
about 40 TB, which we cannot run, so the model calls the real `choose_pipeline_settings` and `choose_range_sizes` and
adds up bytes and seeks. It repeats two rules of the sort engine in closed form (prefetch memory and when to compress),
and must change with them.

**Result.** The first version was within 8% on all eight configurations in [measurements-0.2.0.md](measurements-0.2.0.md), and always low. We left
it unfitted. What the runs show that it misses:

| Miss | Size |
| --- | --- |
| The sample phase is longer | 0.06 to 0.4 s |
| The last stripes drain on partly idle disks | about 0.2 s |
| Runs are shorter than memory when memory is small | 19 to 20 runs at 64 MiB, predicted 12 |
| The merge with one slow disk | 6.7 s, predicted 6.0 s |
| CPU time of disk-bound sorts on a machine with a load average near 80 | 5 to 13 core-seconds per GB, modelled about 2; not investigated |

Spilled bytes per node were predicted as 562, 100 and 32 MB and measured as 567, 107 and 36 MB.

**Finding.** The `ratio` profile scales the disks down but not the CPU, so it flatters compression. `payments` took
0.57 x T2 there, but at the firm's 800 MB/s per node the engine's first rule turned compression off. Since the sort
threads share that work, the projection is 0.53 x T2, or 0.65 with TLS. [cpu-cost.md](cpu-cost.md) has the measurements
from which the CPU constants were then corrected.

**Mistake.** The model first rejected a node whose disks had no measured rates. Admission calls it, so a disk that was
full during calibration would have failed every later sort as invalid input. It now assumes a rate.

**Space.** Reserving runs plus output would take 2.06 x the input per node, which 1,000 workers with 2 GB each do not
have. Runs are released during the merge, so the reservation is the larger of the two with margins: 1.24 x at 400 nodes.

## Checking configurations that the link or the CPU limits

Until then only disk-bound sorts had been compared. `bench/plan_benchmark.py` runs any configuration beside its
prediction; measurements-0.2.0.md has the final figures.

| Finding | Error before | Change | Error after |
| --- | --- | --- | --- |
| Link-bound sorts, and other memory sizes, disk counts and replica counts | -8% to +3% | None | |
| Runs of 16-byte records compress, because their ordinals have zero bytes | +11% | An ordinal counts as log256(record count) bytes if the run then compresses by 1.1 | +2% |
| The same rule makes `payments` a little too fast | -2% | Left | -5% |
| `sort --dry-run` did not know that a cluster uses TLS | 16% below `plan --tls` | Workers report it with their hardware | Equal |
| The new deferred exchange | +6% | Link time moves into the merge until the exchange's disks are as busy as its link | -7%; -2% on a configuration that was run afterwards |
| Costs per record were too high | +28% for 16 bytes | 83 -> 63 ns for scan, sort and merge together (100 ns in 0.1.0) | +7%, fitted |
| Four cores were 1.6 x as fast as one in the exchange | -39% | N threads count as N^0.6 | -14%, fitted; +18% on two cores |

The deferral model gets the sum but not the phases: the senders defer far more than it assumes, which moves the
bottleneck into the merge at about the same total.

**The CPU-bound target is missed.** Four of nine configurations are outside 10% even after the fit, and there was no
further quiet run to check it on. Two guesses are unchecked: that three or four "cores" were two physical ones, and that
small batches and more runs cost more at 256 MiB. On the busy machine the one-core `cpu` sort took 9.9 s against 6.2 and
6.6 s, and eight of nine predictions were low, by up to 47%. Constants cannot follow that. The next step is to let
`calibrate` time the kernels.

## One model for every decision

Six places estimated time with their own formulas: the node model, range sizes, the route, the relay check, the deferral
trigger and offload. They disagreed: range sizes knew no seeks, no CPU and no replicas, and the route had its own idea of
what memory retains.

| Decision | Now |
| --- | --- |
| Range sizes | `NodeModel` is evaluated at 20 sizes for each member, and the search interpolates between them. Calling the model inside the search would take about 10^7 evaluations at 1,000 members |
| Route | The candidate with the shortest prediction |
| Relay check | The busiest relay's link time against the round's predicted exchange |
| Deferral | Deleted |
| Offload | Progress only |

All tolerances for noisy rates are in `plan/calibration_noise`. One departs from "plan from calibration": a disk whose
first reads of a round are 1.7 x slower than its calibration is planned with that rate. Without it, a node that is slow
from the start would get a full range, and could only offload its output.

The model now takes the real bytes on each disk. With most input on one disk, pass 1 is that disk's time, spilling in it is
free, and the model therefore chooses not to reread.
