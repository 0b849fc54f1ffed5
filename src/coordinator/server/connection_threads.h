#pragma once

#include <httplib.h>

#include <condition_variable>

#include "util/concurrency/mutex.h"
#include "util/concurrency/thread_pool.h"

namespace pipesort::coordinator {

// Serves each HTTP connection on a thread of its own. cpp-httplib's pool has a fixed size, which waiting clients would
// exhaust. Only the accepting thread may call the methods.
class ConnectionThreads final : public httplib::TaskQueue {
 public:
  // `on_shutdown` runs when the server has stopped accepting, before the wait for its connections.
  ConnectionThreads(std::size_t max_thread_count, std::function<void()> on_exhaustion,
                    std::function<void()> on_shutdown)
      : max_thread_count_(max_thread_count),
        on_exhaustion_(std::move(on_exhaustion)),
        on_shutdown_(std::move(on_shutdown)),
        threads_(max_thread_count, kIdleTimeout) {}

  // Blocks while all threads are busy, which leaves further connections in the listen backlog. Meanwhile it calls
  // `on_exhaustion` repeatedly.
  void enqueue(std::function<void()> serve_connection) override {
    reserve_thread();
    threads_.post([this, serve_connection = std::move(serve_connection)](const std::stop_token& /*stop*/) {
      serve_connection();
      const MutexLock lock(mutex_);
      --connection_count_;
      connection_ended_.notify_one();
    });
  }

  void shutdown() override {
    on_shutdown_();
    threads_.shut_down();
  }

 private:
  // A new thread for each connection raises the peak memory; see journal/http-api.md.
  static constexpr std::chrono::hours kIdleTimeout{1};

  void reserve_thread() {
    constexpr std::chrono::milliseconds kPollInterval{100};
    MutexLock lock(mutex_);
    while (connection_count_ == max_thread_count_) {
      on_exhaustion_();
      connection_ended_.wait_for(lock, kPollInterval);
    }
    ++connection_count_;
  }

  const std::size_t max_thread_count_;
  const std::function<void()> on_exhaustion_;
  const std::function<void()> on_shutdown_;
  Mutex mutex_;
  std::condition_variable connection_ended_;
  std::size_t connection_count_ GUARDED_BY(mutex_) = 0;
  ThreadPool threads_;
};

}  // namespace pipesort::coordinator
