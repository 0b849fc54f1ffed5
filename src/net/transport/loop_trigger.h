#pragma once

#include <functional>
#include <memory>

#include "net/transport/event_loop.h"
#include "util/concurrency/mutex.h"

namespace pipesort::net {

// Runs a callback as a handler of shard 0, once for all requests that precede its start. Use std::make_shared.
// Thread-safe.
class LoopTrigger : public std::enable_shared_from_this<LoopTrigger> {
 public:
  // `callback` must not throw.
  LoopTrigger(EventLoop& loop, std::function<void()> callback) : loop_(loop), callback_(std::move(callback)) {}

  void request_run() {
    const MutexLock lock(mutex_);
    if (state_ != State::kIdle) return;
    state_ = State::kRequested;
    loop_.post([self = shared_from_this()] { self->run_callback(); });
  }

  // No run starts afterwards, and the object no longer uses the loop.
  void cancel() {
    const MutexLock lock(mutex_);
    state_ = State::kCancelled;
  }

 private:
  enum class State : std::uint8_t { kIdle, kRequested, kCancelled };

  void run_callback() {
    MutexLock lock(mutex_);
    if (state_ == State::kCancelled) return;
    state_ = State::kIdle;
    lock.unlock();
    callback_();
  }

  EventLoop& loop_;
  const std::function<void()> callback_;
  Mutex mutex_;
  State state_ GUARDED_BY(mutex_) = State::kIdle;
};

}  // namespace pipesort::net
