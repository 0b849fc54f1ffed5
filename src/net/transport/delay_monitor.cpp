#include "net/transport/delay_monitor.h"

#include <utility>

#include "util/overload.h"

namespace pipesort::net {
namespace {

constexpr std::chrono::milliseconds kDelaySampleInterval{250};

}  // namespace

void RecentPeak::add_sample(Seconds sample, Clock::time_point time) {
  if (time - period_start_ >= kPeriod) {
    period_start_ = time;
    previous_peak_ = std::exchange(current_peak_, Seconds(0));
  }
  current_peak_ = std::max(current_peak_, sample);
}

DelayMonitor::DelayMonitor(EventLoop& loop) : timer_(loop) {
  loop.run_and_wait([this] { take_sample(); });
}

void DelayMonitor::record_local_delay(Seconds delay) {
  const MutexLock lock(mutex_);
  local_delay_.add_sample(delay, Clock::now());
}

void DelayMonitor::record_remote_delay(Seconds delay) {
  const MutexLock lock(mutex_);
  remote_delay_.add_sample(delay, Clock::now());
}

Seconds DelayMonitor::get_local_delay() const {
  const MutexLock lock(mutex_);
  return std::max<Seconds>(local_delay_.get_peak(), Clock::now() - next_sample_time_);
}

Seconds DelayMonitor::get_extended_timeout(Seconds timeout) const {
  const Seconds local_delay = get_local_delay();
  const MutexLock lock(mutex_);
  return Seconds(extend_timeout(timeout.count(), std::max(local_delay, remote_delay_.get_peak()).count()));
}

void DelayMonitor::take_sample() {
  const MutexLock lock(mutex_);
  const Clock::time_point now = Clock::now();
  local_delay_.add_sample(now - next_sample_time_, now);
  // A remote delay expires unless it is reported again.
  remote_delay_.add_sample(Seconds(0), now);
  next_sample_time_ = now + kDelaySampleInterval;
  timer_.start(next_sample_time_, [this] { take_sample(); });
}

}  // namespace pipesort::net
