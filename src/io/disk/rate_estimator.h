#pragma once

#include <array>
#include <cstddef>

#include "proto/common.pb.h"

namespace pipesort::io {

// The rate assumed for a disk that has not been measured.
inline constexpr double kUnmeasuredBytesPerSecond = 200e6;

// Running estimate of a disk's transfer rate without seeks: recent bytes divided by recent busy time. Each large
// request reduces the weight of all earlier ones by a quarter. Not thread-safe.
class RateEstimator {
 public:
  // Restarts from calibrated rates. Without them, the first request sets the estimate.
  void reset(const pb::DiskRates& rates);

  // Ignores a request that is so small that its latency says little about the rate. The pieces of a long request count
  // as one.
  void add_request(std::size_t bytes, double seconds, bool needed_seek, bool ends_request = true);

  // Always positive.
  double get_bytes_per_second() const;
  // Returns the rates of the last two requests, or zero for those that are missing. Unlike the estimate, they contain
  // nothing of the calibration or of an earlier job.
  std::array<double, 2> get_recent_rates() const { return recent_rates_; }

 private:
  double seek_seconds_ = 0;
  double weighted_bytes_ = 0;
  double weighted_seconds_ = 0;
  std::array<double, 2> recent_rates_{};
};

}  // namespace pipesort::io
