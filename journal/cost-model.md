# The cost model and the space reservation

**Problem.** `plan` has to be within 10% on hardware and configurations that were not used to build it.

**Options.** Fit a formula to measured runs, or derive the time from the decisions that a sort makes. A fit says nothing
about 40 TB, which we cannot run, so the model calls the real `choose_pipeline_settings` and `choose_range_sizes` and
adds up bytes and seeks. It repeats two rules of the sort engine in closed form (prefetch memory and when to compress),
and must change with them.

**Result.** The first version was within 8% on all eight configurations in `docs/planning.md`, and always low. We left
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
