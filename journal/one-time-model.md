# One model of time

## The problem

For 40 TB on 130 machines, `plan` chose to spill, in 25m 56s, although it predicted 24m 43s for `--exchange deferred`. The cause was
that two formulas decided together. The search for the reread schedule had its own closed form, which charged 4% to every round
that both rereads and spills. The prediction did not know that charge. Release 0.3.0 had five such formulas:

| Formula | What it did not know |
| --- | --- |
| `NodeModel`, for `plan` and the route | That second reads get denser as the merge advances |
| The schedule's cost | Seeks, CPU, parity on a real cluster (its fraction was still zero in the shape that it got), and that a recovery round reads all input for a part of the records |
| `has_time_to_spill` | Anything but disk bytes. It could only turn all steps on or off |
| The choice of a recovery | Deleted with the one recovery rule |
| The forecast | That the bytes of a pass differ in cost |

## Options

| Option | Verdict |
| --- | --- |
| Add the 4% to the prediction | The two would agree on the slower plan. The 4% had a cause, see below |
| Send workers a table of schedules, by compression ratio | Senders follow the receivers' capacity to 0.2%, and interpolation is wrong where the steps vanish. On paper |
| Let workers build a `NodeModel` | They know neither the uplinks nor the slowest member. On paper |
| A matrix of seconds, by activity and resource | Kept |

`pb::RoundCosts` has six activities and eight resources. Work is a vector of amounts, and its time is the largest element of
the product. `NodeModel` now only fills the matrix. It has about 200 bytes, so it goes into the round's plan, where the
senders' schedule, the choice to leave out a slow member, and a new leader find it. The forecast multiplies it by the amounts that are left.
An uplink, a slow sender and the slowest disk each became one entry, and the schedule reacts to them without code of its own.

The schedule is chosen for an envelope: of each entry, the highest among the members, ignoring the top tenth. A first version took
the slowest link. Two of 32 virtual machines had measured 20 and 22 MB/s instead of 31, and so all members spilled 7% of their
ranges: 202 s instead of 191 s.

The merge is divided into four parts with second reads and one without. The former closed form integrated exactly, but only for
disks and links. The search evaluates 840 schedules at most, instead of 4,096.

## Where the 4% came from

Earlier entries blamed the merge: "each receiver's spills stall the steps of all". A time series of three nodes at 4.8 x memory
showed no idle time at all in pass 2. The disks lost 4.1 s in the last 8 s of pass 1, and the busiest disk had worked 4.3 s more than the
mean. Writes go to the disk whose declared work ends first, and the declared reads included the second reads. Each first read of a chunk with a
step adds one of the same size. So during the last 40% of the pass the declared work of a disk did not change, however far it fell behind.
Before the merge, only first reads are now declared.

16 one-core virtual machines, 7.68 GB and 1.6 GB of memory each, TLS, input and output with parity, one verified run. Disks and links were
emulated at three times the rates of `fortieth`, with a third of its seek time, so T2 is 512 s.

| Seconds | x T2 | Predicted | Disk bytes per byte | Reread | Parity | Idle at the end of pass 1 |
| --- | --- | --- | --- | --- | --- | --- |
| 493.3 | 0.963 | 499.2 | 3.72 | 0.44 | 0.152 | 3 s of 209, after 4 s of 67 |

Another 5 s were lost in the first 30 s, probably while the one core touched the memory for the first time. With 256 MiB the
ratio cannot be reached: fixed buffers leave 0.145 of a range in memory, which gives 0.95 x T2 in bytes, before any seek.

## What the property test found

`ChoosesTheFastestRouteAtEveryRatioOfDataToMemory` draws profiles, sizes, recovery fractions, compression and slow networks, and
compares the planner's choice with both forced routes.

- At 27 x memory, a forced rereading without any step beat the direct route. I first blamed the resolution of the search, and refined
  it for nothing. A direct round read through three buffers of a whole request for each disk, which took 38 MB more from its runs. It now uses small buffers there too.
- Without the former minimum gain of 1%, a sort of a few kilobytes reread to save microseconds of link time. A step now costs 5 ms.
- 400 workers of 256 MiB now reread instead of using two hops, because [smaller batches](last-seconds.md) fit their memory. That is the
  model's result, and was not measured. From about 600 such workers on, those batches do not fit either.

## Slow disks and range sizes

Input with other sources is modelled by one formula for replicas and parity. Pass 1 ends when the spare time of the early disks pays for the bytes
that the late ones leave, at 1 or 14 reads for each.

Range sizes were chosen as if the round spilled. A member's second reads do not shrink with its range, so that corrected a slow member
too little: a disk at a tenth on `ledger` gave 1.097 x the healthy time. With the schedule it first gave 1.186, because the search never considered a
pass 1 that is longer than with equal ranges, and so could not enlarge any range. With both changes it is below 1.08. All three are predictions.

The margins for a slow first read, a lagging disk and an overloaded relay are now the common `kSlowFactor`. The tolerances for calibration stay,
because they describe the noise of that measurement. With 1.5, a node that has lost one of its four disks would get a full range.

## The forecast

`bench/forecast_benchmark.py` on six nodes with 210 MB each was within 10% in 9 of 12 scenarios. The others were a slow disk at 22 s (+11.8%), and a
destroyed member with parity at 6 s (-11.5%) and at 44 s (+10.9%). The model underestimates a scan that rebuilds input with little memory: on six nodes it took 47 s instead of about 30 s.
