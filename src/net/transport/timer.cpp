#include "net/transport/timer.h"

#include <utility>

namespace pipesort::net {

// Asio cannot cancel a wait that has expired and is queued, so the handler checks that its callback is still current.
void Timer::start(Clock::time_point expiry, std::function<void()> callback) {
  callback_ = std::make_shared<std::function<void()>>(std::move(callback));
  timer_.expires_at(expiry);
  timer_.async_wait(loop_.make_handler([weak_callback = std::weak_ptr(callback_)](std::error_code) {
    if (const auto current_callback = weak_callback.lock()) std::exchange(*current_callback, nullptr)();
  }));
}

}  // namespace pipesort::net
