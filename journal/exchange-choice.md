# Choosing between the direct exchange and merge groups

## The problem

Neither exchange is always better. Merge groups spill what a direct sort reads again, and add a hop inside the rack. A direct
sort pays for every fault with a scan of all input. The cost model's times, in seconds, for 400 machines of the `ledger` profile with
parity and TLS, and with a machine lost at 90%:

| Case | Direct | With the loss | Groups | With the loss |
| --- | --- | --- | --- | --- |
| 40 TB | 348 | 491 | 418 | 441 |
| 40 TB, 8 racks with uplinks of 20.8 GB/s | 504 | 647 | 502 | 527 |
| 100 TB | 1,158 | 1,511 | 1,284 | 1,322 |
| 100 TB, those racks | 1,259 | 1,614 | 1,289 | 1,330 |

These are predictions. No run on 400 machines has checked those for groups yet.

## The decision

The planner takes the shorter *expected* time: the healthy time, plus the expected number of faults times the cost of a loss.

- **One fault in a million machine-seconds.** That is an assumption, not a measurement. It is far above the rate of crashes, because
  it includes slow parts: both [nights on 400 machines](time-breakdown-0.5.0.md) ended two or more rounds for a slow link, CPU or disk. Any
  rate from a fifth of it upwards makes the same choice in the last row. The third row is close to even at this rate.
- **Below 0.01 expected faults, the sort stays direct.** There the two predictions differ by less than the model's errors, and the direct
  exchange needs less space.
- **Two rounds without progress switch a direct sort to groups.** That is evidence of a fault rate at which a direct sort may never end. One
  such round is not: the second attempt usually succeeds, and is faster.
- **Sorted input stays direct**, because it is merged with one read, and groups would distribute it.

## Not done

The choice ignores a job's deadline. With one, the better rule is the exchange that meets it with a loss.
