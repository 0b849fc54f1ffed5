#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "util/clock.h"

namespace pipesort {

// Returns true after `duration`, or false as soon as `stop` is requested. It is the condition of a periodic loop.
inline bool sleep_unless_stopped(Seconds duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace pipesort
