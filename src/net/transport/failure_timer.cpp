#include "net/transport/failure_timer.h"

namespace pipesort::net {

struct FailureTimer::State {
  asio::steady_timer timer;
  const DelayMonitor& monitor;
  Seconds timeout;
  std::function<void()> on_timeout;
  Stopwatch stopwatch;
};

FailureTimer::FailureTimer(EventLoop& loop, const DelayMonitor& monitor, Seconds timeout,
                           std::function<void()> on_timeout)
    : state_(std::make_shared<State>(
          State{asio::steady_timer(loop.get_context()), monitor, timeout, std::move(on_timeout), {}})) {
  wait_for_timeout(state_, timeout);
}

void FailureTimer::wait_for_timeout(const std::shared_ptr<State>& state, Seconds duration) {
  state->timer.expires_after(std::chrono::ceil<Clock::duration>(duration));
  state->timer.async_wait([weak_state = std::weak_ptr(state)](std::error_code) {
    const std::shared_ptr<State> live_state = weak_state.lock();
    if (!live_state) return;
    const Seconds remaining_time =
        live_state->monitor.get_extended_timeout(live_state->timeout) - Seconds(live_state->stopwatch.get_seconds());
    if (remaining_time <= Seconds(0)) return live_state->on_timeout();
    // The extension shrinks when the overload ends.
    wait_for_timeout(live_state, std::min(remaining_time, live_state->timeout));
  });
}

}  // namespace pipesort::net
