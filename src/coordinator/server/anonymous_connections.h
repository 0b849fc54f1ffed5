#pragma once

#include <sys/socket.h>

#include <map>

#include "util/clock.h"
#include "util/concurrency/mutex.h"

namespace pipesort::coordinator {

// The HTTP connections that have not presented a token. Thread-safe.
class AnonymousConnections {
 public:
  void add_socket(int descriptor) {
    const MutexLock lock(mutex_);
    start_times_[descriptor] = Clock::now();
  }

  // Must precede the closing of `descriptor`. May be repeated until then.
  void remove_socket(int descriptor) {
    const MutexLock lock(mutex_);
    start_times_.erase(descriptor);
  }

  // Fails the reads and writes of each connection that has had time to present a token.
  void shut_down_overdue_sockets() {
    constexpr Seconds kAuthenticationTimeout{1};
    const MutexLock lock(mutex_);
    for (const auto& [descriptor, start_time] : start_times_) {
      if (Clock::now() - start_time > kAuthenticationTimeout) ::shutdown(descriptor, SHUT_RDWR);
    }
  }

 private:
  Mutex mutex_;
  std::map<int, Clock::time_point> start_times_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::coordinator
