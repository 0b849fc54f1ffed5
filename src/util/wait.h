#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "util/clock.h"
#include "util/error.h"

namespace pipesort {

inline void throw_if_cancelled(const std::stop_token& stop) {
  if (stop.stop_requested()) throw CancelledError("operation cancelled");
}

// Waits until `predicate` holds. Throws CancelledError if `stop` is requested, even if the predicate holds.
template <typename Predicate>
void wait_until(std::condition_variable_any& condition, std::unique_lock<std::mutex>& lock, const std::stop_token& stop,
                Predicate predicate) {
  condition.wait(lock, stop, predicate);
  throw_if_cancelled(stop);
}

// Throws CancelledError as soon as `stop` is requested.
inline void sleep_for(Seconds duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  throw_if_cancelled(stop);
}

}  // namespace pipesort
