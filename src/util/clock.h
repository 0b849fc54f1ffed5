#pragma once

#include <chrono>

namespace pipesort {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

inline std::int64_t get_unix_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

// Measures consecutive intervals.
class Stopwatch {
 public:
  double get_seconds() const { return Seconds(Clock::now() - start_).count(); }

  // Returns the seconds since construction or the previous call.
  double restart() {
    const Clock::time_point previous_start = start_;
    start_ = Clock::now();
    return Seconds(start_ - previous_start).count();
  }

 private:
  Clock::time_point start_ = Clock::now();
};

}  // namespace pipesort
