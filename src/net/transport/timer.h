#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "net/transport/event_loop.h"
#include "util/clock.h"

namespace pipesort::net {

// Runs a callback as a handler of shard 0. Destruction cancels it, and is allowed within it. For event loop handlers
// only.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop), timer_(loop.get_context()) {}

  // Cancels the previous callback. `callback` must not throw.
  void start(Clock::time_point expiry, std::function<void()> callback);

 private:
  EventLoop& loop_;
  asio::steady_timer timer_;
  std::shared_ptr<std::function<void()>> callback_;
};

}  // namespace pipesort::net
