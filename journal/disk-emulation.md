# Timing of an emulated disk

**Problem.** The emulation must never be faster than its settings, and should not be slower either. A thread wakes late
from each sleep, by about 0.2 ms on a loaded machine (calibration reads 8.2 to 8.3 ms for an 8 ms seek).

| Option | Defect |
| --- | --- |
| Sleep for each request's cost | Each late wake-up is lost: 0.2 ms is 4% of a 1 MB request at 200 MB/s. |
| Token bucket | Idle time earns credit, so a pipeline with gaps looks as fast as one without. |
| A request starts at the later of its submission and the previous request's due time | Chosen. Only work that was already queued catches up, by at most 50 ms. |

The first two were rejected on this reasoning and not built. `EmulatedDeviceTest` checks the third with an injected
clock: 100 queued requests with a 3 ms overshoot each end 3 ms late, not 300 ms.

A sync costs one seek and loses the head's position. Free syncs would hide the cost of many small replica files.

**Calibration against the emulation** (4 disks, 8 ms seeks, three quick runs each, load average above 30):

| Configured, MB/s | Read | Write | Seek, ms | Duration, s |
| --- | --- | --- | --- | --- |
| 5 | 5.0 | 5.0 | 8.2 to 8.4 | 0.34 |
| 20 | 20.0 | 20.0 | 8.2 to 8.3 | 0.27 |
| 200 | 197.5 to 200.2 | 159 to 200 | 8.2 to 8.3 | 0.25 |

On the unthrottled shared disk, quick calibration is noisy: 640 to 1,000 MB/s for reads, 280 to 470 for writes, and 0.2
to 1.7 ms per seek. The running estimate replaces the rates as soon as large requests complete.

**The I/O deadline counts watchdog periods, not wall time.** With wall time, a worker that is paused for longer than the
deadline in the middle of a request would mark its healthy disks failed when it resumes.
