# When the forecast is more than 10% wrong

This entry is a diagnosis. No code was changed. It repeats the three scenarios that missed in [one-time-model](one-time-model.md), once
each, with 63dadce under emulation on a busy machine with 32 cores.

```sh
bench/forecast_benchmark.py slow-disk-22 parity-destroy-6 parity-destroy-44 --nodes 6 --input-mb 210 --parallel 3 --trace-directory DIR
```

| Scenario | Seconds | Lowest error | Highest error |
| --- | --- | --- | --- |
| `slow-disk-22` | 80.5 | -2.3% | +12.2% |
| `parity-destroy-6` | 136.4 | -11.2% | +3.1% |
| `parity-destroy-44` | 147.0 | -3.9% | +7.6% |

- **`slow-disk-22` is wrong only near its end.** The predicted total stays between 79 and 83 s from 36 s to 55 s, rises to 90 s at 70 s, and
  falls again. An untested explanation is that `estimate_member_seconds` charges the slow member for too much of the output that follows its last second read.
- **`parity-destroy-6` is wrong at the start of the recovery scan.** The predicted total is 117 s at 19 s and 141 s at 38 s, as the measured pace
  replaces the model's. The scan took 46.8 s. This agrees with the earlier finding that `NodeModel::add_rebuilding` is too optimistic on six small nodes.
- **`parity-destroy-44` overshoots in the middle of that scan**, with 158 s at 80 s. It had +10.9% before, so this pass is variation
  between runs. Probably the pace of the rebuilding, which comes first, is applied to the faster rest of the scan.
