#pragma once

#include <algorithm>
#include <cstddef>

#include "util/clock.h"

namespace pipesort::net {

// Sizes a window so that it holds what the path delivers in `target_delay`. The window thus grows while bytes are
// acknowledged sooner than that, and shrinks when queues delay them longer. It does no I/O. Not thread-safe.
class WindowController {
 public:
  WindowController(std::size_t min_size, Seconds target_delay, Clock::time_point now)
      : min_size_(static_cast<double>(min_size)), target_delay_(target_delay), start_time_(now) {}

  std::size_t get_size() const { return static_cast<std::size_t>(size_); }
  Seconds get_target_delay() const { return target_delay_; }
  void limit_target_delay(Seconds delay) { target_delay_ = std::min(target_delay_, delay); }

  // Returns whether the next call of add_acknowledged_bytes() ends a measurement, however few bytes it adds.
  bool is_outdated(Clock::time_point now) const { return now - start_time_ >= 2 * target_delay_; }

  // `byte_count` bytes have been acknowledged since the previous call.
  void add_acknowledged_bytes(std::size_t byte_count, Clock::time_point now) {
    byte_count_ += static_cast<double>(byte_count);
    const Seconds elapsed = now - start_time_;
    // Acknowledgements arrive in bursts, so a measurement covers two windows.
    if (byte_count_ < 2 * size_ && !is_outdated(now)) return;
    const double target_size = std::min(kMaxSize, byte_count_ * (target_delay_ / std::max(elapsed, Seconds(1e-6))));
    const double mean_size = elapsed > kIdleDelayFactor * target_delay_ ? target_size : (size_ + target_size) / 2;
    size_ = std::max(min_size_, std::min(kMaxGrowthFactor * size_, mean_size));
    byte_count_ = 0;
    start_time_ = now;
  }

 private:
  static constexpr double kMaxGrowthFactor = 2;
  // After a longer measurement, the earlier size says nothing about the path.
  static constexpr double kIdleDelayFactor = 10;
  static constexpr double kMaxSize = 1e10;

  const double min_size_;
  Seconds target_delay_;
  double size_ = min_size_;
  // Of the running measurement.
  Clock::time_point start_time_;
  double byte_count_ = 0;
};

}  // namespace pipesort::net
