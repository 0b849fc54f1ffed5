#include "net/transport/uplink_pacer.h"

#include <algorithm>

namespace pipesort::net {
namespace {

// Below this, a connection practically never loses enough retransmissions in a row to stall.
constexpr double kMaxLossFraction = 0.05;
// Losses on fewer connections are those of slow or dead peers.
constexpr std::size_t kMinLossyConnectionCount = 6;
constexpr double kDecreaseFactor = 0.94;
// The increase grows by this with each interval without losses.
constexpr double kIncreaseStep = 0.005;
constexpr int kMaxLosslessIntervalCount = 20;
// Losses that persist below this fraction of the peak rate are not caused by this process.
constexpr double kMinPeakFraction = 0.5;

}  // namespace

double UplinkPacer::update_rate(const UplinkInterval& interval) {
  const auto sent_bytes = static_cast<double>(interval.sent_bytes);
  peak_bytes_per_second_ = std::max(peak_bytes_per_second_, sent_bytes / interval.seconds);
  if (interval.retransmitting_connection_count >= kMinLossyConnectionCount &&
      static_cast<double>(interval.retransmitted_bytes) > kMaxLossFraction * sent_bytes) {
    const double rate = bytes_per_second_ > 0 ? bytes_per_second_ : peak_bytes_per_second_;
    bytes_per_second_ = std::max(kDecreaseFactor * rate, kMinPeakFraction * peak_bytes_per_second_);
    lossless_interval_count_ = 0;
  } else if (++lossless_interval_count_ < kMaxLosslessIntervalCount) {
    bytes_per_second_ *= 1 + kIncreaseStep * lossless_interval_count_;
  } else {
    bytes_per_second_ = 0;
  }
  return bytes_per_second_;
}

}  // namespace pipesort::net
