#pragma once

#include <functional>

#include "net/transport/delay_monitor.h"

namespace pipesort::net {

// Waits for an answer from a peer: calls `on_timeout` once, when `timeout` as extended by `monitor` has passed.
// Destruction cancels it, and is allowed within `on_timeout`. For event loop handlers only.
class FailureTimer {
 public:
  FailureTimer(EventLoop& loop, const DelayMonitor& monitor, Seconds timeout, std::function<void()> on_timeout);
  FailureTimer(const FailureTimer&) = delete;
  FailureTimer& operator=(const FailureTimer&) = delete;

 private:
  void wait_for_timeout(Seconds duration);

  Timer timer_;
  const DelayMonitor& monitor_;
  const Seconds timeout_;
  std::function<void()> on_timeout_;
  Stopwatch stopwatch_;
};

}  // namespace pipesort::net
