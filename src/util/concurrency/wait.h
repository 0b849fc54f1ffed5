#pragma once

#include <condition_variable>
#include <stop_token>

#include "util/clock.h"
#include "util/concurrency/mutex.h"
#include "util/error.h"

namespace pipesort {

inline void throw_if_cancelled(const std::stop_token& stop) {
  if (stop.stop_requested()) throw CancelledError("operation cancelled");
}

// Waits until `predicate` holds. Throws CancelledError if `stop` is requested, even if the predicate holds.
template <typename Predicate>
void wait_until(std::condition_variable_any& condition, MutexLock& lock, const std::stop_token& stop,
                Predicate predicate) {
  condition.wait(lock, stop, predicate);
  throw_if_cancelled(stop);
}

// Returns true after `duration`, or false as soon as `stop` is requested. It is the condition of a periodic loop.
inline bool sleep_unless_stopped(Seconds duration, const std::stop_token& stop) {
  Mutex mutex;
  MutexLock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

// Throws CancelledError as soon as `stop` is requested.
inline void sleep_for(Seconds duration, const std::stop_token& stop) {
  sleep_unless_stopped(duration, stop);
  throw_if_cancelled(stop);
}

}  // namespace pipesort
