#pragma once

#include "net/transport/timer.h"
#include "util/clock.h"
#include "util/concurrency/mutex.h"

namespace pipesort::net {

// The largest recent sample. Only new samples displace old ones, after one or two periods. Not thread-safe.
class RecentPeak {
 public:
  static constexpr std::chrono::seconds kPeriod{5};

  void add_sample(Seconds sample, Clock::time_point time);
  Seconds get_peak() const { return std::max(previous_peak_, current_peak_); }

 private:
  Clock::time_point period_start_;
  Seconds previous_peak_{0};
  Seconds current_peak_{0};
};

// Measures how late an event loop runs its timers, and extends timeouts by that, so that overload is not mistaken for
// the failure of a peer. The loop must be stopped before the monitor is destroyed. Thread-safe.
class DelayMonitor {
 public:
  explicit DelayMonitor(EventLoop& loop);

  // Adds the delay of another thread of this process.
  void record_local_delay(Seconds delay);
  // Adds a delay that other processes have reported. It extends timeouts, but is not part of get_local_delay().
  void record_remote_delay(Seconds delay);

  // Includes the time for which the loop is overdue now.
  Seconds get_local_delay() const;

  // Applies extend_timeout() with the larger of the local and the remote delay.
  Seconds get_extended_timeout(Seconds timeout) const;

 private:
  void take_sample();

  Timer timer_;
  mutable Mutex mutex_;
  Clock::time_point next_sample_time_ GUARDED_BY(mutex_) = Clock::now();
  RecentPeak local_delay_ GUARDED_BY(mutex_);
  RecentPeak remote_delay_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::net
