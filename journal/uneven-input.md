# Healthy disks with more input than the others

## The problem

On 2fd5221, `bench/night_benchmark.py` took 122.1, 131.7, 125.6, 128.8, 125.1, 145.8, 132.2 and 131.8 s for seeds 601 to 608. The first pass of the recovery round took 53 to 74 s.
A sample of `status` every 2.5 s showed that the cluster was almost idle for half of that time. In seed 602, one healthy disk worked alone for the last 8 s, and fewer than ten for the 13 s before.
All runs here had emulated disks and links, and were verified. Tests ran beside them on a machine with 32 cores.

## Most of it was the benchmark

The manifests showed disks with up to 2.5 times the mean input, and one event named 3.0 times. The repair of one machine explains only 1.5 times, on eight disks.

| Guess | Change | Largest disk, times the mean |
| --- | --- | --- |
| The repair puts several files on one disk | None: its cost function already prefers the emptiest disk, unless that counts as slow | |
| Without a limit, the rates on tmpfs are noise, so disks count as slow | Load at ten times the profile's rate | 1.5 to 2.0, and still more than eight disks |
| The benchmark raises all rates after the calibration. The disk whose estimate rises last counts as slow, and the import of 0.4.1 moves its files | Also run `calibrate` before the import | Not listed again. The dry run predicts 76.2 to 78.8 s, against 76.4 s on 0.4.0; it had been 3 to 9 s above that release |

So this was also the larger part of the [regression against 0.4.0](comparison-0.4.0-0.4.1.md), which never moves a file. The product keeps the trade-off: an import that moves files away from a slow disk ends sooner,
and leaves input that is less even.

## Rebuilding the tail

A healthy disk could be relieved only through replicas, because a rebuild reads 14 columns. That cost does not matter once those disks are idle. So the coordinator now tells the members when almost all disks
have ended their first reads, and a disk with a backlog of over 3 s then fetches from parity. The fetch path, with its fallback to the own disk, is the existing one. The change has about 25 lines.

These runs alternated, and loaded the input at ten times the rate, without the calibration.

| Seed | Before, s | With the first version, s | First pass before, s | After, s |
| --- | --- | --- | --- | --- |
| 605 | 117.9 | 108.6 | 51.5 | 42.4 |
| 606 | 112.6 | 109.5 | 42.8 | 42.2 |
| 607 | 116.4 | 112.7 | 49.8 | 45.4 |

With the unlimited loading, seed 602 took 113.9 s instead of 131.7 s, and seed 605 took **131.5 s instead of 125.1 s**. The layout differs from run to run, and that run had the disk with 3.0 times its share.

The first version started when at most a fourteenth of all disks were busy. By calculation, the busy disks then supply as many columns to each other as they save. It also counted disks without input, which hold no column,
and so a cluster that had grown fetched from its busy disks. The kept version counts only disks with input, and waits until a 28th of them are busy. Its own gain was not measured again.

On `ratio` with 32 workers it fetched nothing in a healthy sort (67.0 s), with spread rates (70.9 s), and after a destroyed worker (105.4 s). A disk ten times slower from 20 s on gave 70.9 s.
A link that the kernel limited to a tenth gave 81.5 s, and 75.1 s in the next sort. The [independent check](independent-check-0.4.1.md) has one case on six workers, with one down, whose first pass took 104 and 111 s instead of 99 s.

## What is left

A night with 400 MB for each of 64 workers (`--input-mb 400 --memory-mb 280 --mtu 9000 --seed 701`) took 109.4 s before these changes, with a first pass of 41.7 s and a merge of 55.1 s.
The two or three workers that share most rings with the worker that is left out send twice as much as the others, and end about 10 s after them. The merge writes 0.43 of parity, because racks have only eight workers.

The forecast of these nights is too low during the first pass: it said 83 to 97 s in the first 30 s of two nights that took about 125 s, and was within 10% only after about 60 s. That was before these changes.
