#pragma once

#include <functional>
#include <memory>

#include "net/transport/delay_monitor.h"

namespace pipesort::net {

// Waits for an answer from a peer: calls `on_timeout` once, when `timeout` as extended by `monitor` has passed.
// Destruction cancels it, and is allowed within `on_timeout`. For the event loop thread only.
class FailureTimer {
 public:
  FailureTimer(EventLoop& loop, const DelayMonitor& monitor, Seconds timeout, std::function<void()> on_timeout);

 private:
  struct State;

  static void wait_for_timeout(const std::shared_ptr<State>& state, Seconds duration);

  std::shared_ptr<State> state_;
};

}  // namespace pipesort::net
