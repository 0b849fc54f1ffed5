#pragma once

#include "coordinator/health/cluster_view.h"

namespace pipesort::coordinator {

// Corrects uplink rates that were measured too low: a rate that a rack has sustained is a lower bound of its uplink's
// rate. See journal/ordinary-night.md. Not thread-safe.
class UplinkRateCorrector {
 public:
  // Once per kRateWindowSeconds, raises hardware.uplink_bytes_per_second of `workers` to the rate of their rack during
  // that window. A rate of zero, which means not measured, stays. `now` is on the clock of WorkerInfo::usage_seconds.
  void raise_rates(WorkerMap& workers, double now);

 private:
  struct Counters {
    std::uint64_t incarnation = 0;
    std::uint64_t bytes_sent = 0;
    std::uint64_t bytes_received = 0;
    double coordinator_seconds = 0;
    double worker_seconds = 0;
  };

  // Starts the next window, and returns the rate of each rack during the finished one.
  std::map<std::string, double> finish_window(const WorkerMap& workers, double now);

  double window_start_seconds_ = 0;
  // By worker name: the last report before the window.
  std::map<std::string, Counters> start_counters_;
};

}  // namespace pipesort::coordinator
