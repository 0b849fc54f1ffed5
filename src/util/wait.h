#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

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

}  // namespace pipesort
