#include "sort/runs/compression_policy.h"

#include <algorithm>
#include <cmath>

namespace pipesort::sort {
namespace {

// The interval between probes grows with the blocks since compression last paid, so that a short incompressible section
// does not hide the compressible one after it.
constexpr std::uint64_t kProbeIntervalDivisor = 4;
constexpr std::uint64_t kMaxProbeInterval = 192;
// Small, because preemption adds rare but long delays.
constexpr double kCostSmoothing = 1.0 / 1024;
// A longer delay is a paused process rather than a busy CPU.
constexpr double kMaxBlockSeconds = 0.02;
constexpr double kRatioSmoothing = 0.25;
// A relative change of the ratio above this is a change in the data rather than noise.
constexpr double kRatioNoise = 0.05;

}  // namespace

bool CompressionPolicy::should_compress_block() {
  if (mode_ == CompressionMode::kOff) return false;
  if (mode_ == CompressionMode::kAlways || get_expected_ratio() > 1) {
    unprofitable_block_count_ = 0;
    next_probe_index_ = 0;
    return true;
  }
  const std::uint64_t block_index = unprofitable_block_count_++;
  if (block_index < next_probe_index_) return false;
  next_probe_index_ = block_index + std::min(block_index / kProbeIntervalDivisor, kMaxProbeInterval);
  return true;
}

double CompressionPolicy::get_expected_ratio() const {
  const bool is_affordable = mode_ == CompressionMode::kAlways || relative_cost_ <= kMaxRelativeCost;
  return is_affordable && ratio_ >= kMinRatio ? ratio_ : 1;
}

void CompressionPolicy::record_block(std::size_t uncompressed_size, std::size_t compressed_size, double seconds,
                                     double disk_bytes_per_second) {
  const double ratio = static_cast<double>(uncompressed_size) / static_cast<double>(compressed_size);
  ratio_ = std::abs(ratio / ratio_ - 1) > kRatioNoise ? ratio : std::lerp(ratio_, ratio, kRatioSmoothing);
  const double cost =
      std::min(seconds, kMaxBlockSeconds) * disk_bytes_per_second / static_cast<double>(uncompressed_size);
  // A probe stands for the blocks until the next, or else one busy moment would end compression for good.
  const std::uint64_t block_count =
      relative_cost_ > kMaxRelativeCost ? 1 + subtract_saturating(next_probe_index_, unprofitable_block_count_) : 1;
  relative_cost_ = std::lerp(relative_cost_, cost, kCostSmoothing * static_cast<double>(block_count));
}

}  // namespace pipesort::sort
