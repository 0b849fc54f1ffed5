#include "io/disk/rate_estimator.h"

#include <algorithm>
#include <cmath>

#include "util/numeric.h"

namespace pipesort::io {
namespace {

constexpr double kDecayPerRequest = 0.75;
// A long request is good evidence by itself, so older ones also lose weight with its duration.
constexpr double kDecaySeconds = 0.2;
constexpr std::size_t kMinSampledRequestBytes = 128 * kKiB;
// A smaller request counts if latency cannot explain its time, so that a sample reveals a slow disk.
constexpr double kMaxSmallRequestSeconds = 0.04;
// The weight of the calibrated rate, as bytes transferred.
constexpr double kCalibrationBytes = kMiB;

}  // namespace

void RateEstimator::reset(const pb::DiskRates& rates) {
  const double mean_rate = (rates.read_bytes_per_second() + rates.write_bytes_per_second()) / 2;
  seek_seconds_ = rates.seek_seconds();
  weighted_bytes_ = mean_rate > 0 ? kCalibrationBytes : 0;
  weighted_seconds_ = mean_rate > 0 ? kCalibrationBytes / mean_rate : 0;
}

void RateEstimator::add_request(std::size_t bytes, double seconds, bool needed_seek, bool ends_request) {
  if (bytes < (seconds > kMaxSmallRequestSeconds ? kMinSampledRequestBytes / 4 : kMinSampledRequestBytes)) return;
  // A seek can be shorter than the calibrated mean, so it never accounts for all of the time.
  const double seek_seconds = needed_seek ? std::min(seek_seconds_, 0.9 * seconds) : 0;
  const double decay = (ends_request ? kDecayPerRequest : 1) * std::exp(-seconds / kDecaySeconds);
  weighted_bytes_ = weighted_bytes_ * decay + static_cast<double>(bytes);
  weighted_seconds_ = weighted_seconds_ * decay + seconds - seek_seconds;
  recent_rates_ = {recent_rates_.back(), static_cast<double>(bytes) / (seconds - seek_seconds)};
}

double RateEstimator::get_bytes_per_second() const {
  return weighted_seconds_ > 0 ? weighted_bytes_ / weighted_seconds_ : kUnmeasuredBytesPerSecond;
}

}  // namespace pipesort::io
