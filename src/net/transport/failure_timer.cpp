#include "net/transport/failure_timer.h"

#include <utility>

namespace pipesort::net {

FailureTimer::FailureTimer(EventLoop& loop, const DelayMonitor& monitor, Seconds timeout,
                           std::function<void()> on_timeout)
    : timer_(loop), monitor_(monitor), timeout_(timeout), on_timeout_(std::move(on_timeout)) {
  wait_for_timeout(timeout);
}

void FailureTimer::wait_for_timeout(Seconds duration) {
  timer_.start(Clock::now() + std::chrono::ceil<Clock::duration>(duration), [this] {
    const Seconds remaining_time = monitor_.get_extended_timeout(timeout_) - Seconds(stopwatch_.get_seconds());
    if (remaining_time <= Seconds(0)) return std::exchange(on_timeout_, nullptr)();
    // The extension shrinks when the overload ends.
    wait_for_timeout(std::min(remaining_time, timeout_));
  });
}

}  // namespace pipesort::net
