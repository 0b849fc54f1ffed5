#pragma once

#include <httplib.h>

#include <atomic>

#include "util/concurrency/thread_pool.h"

namespace pipesort::coordinator {

// Serves each HTTP connection on a thread of its own. cpp-httplib's pool has a fixed size, which waiting clients would
// exhaust. Only the accepting thread may call the methods.
class ConnectionThreads final : public httplib::TaskQueue {
 public:
  explicit ConnectionThreads(std::size_t max_thread_count)
      : max_thread_count_(max_thread_count), threads_(max_thread_count, kIdleTimeout) {}

  // Blocks while all threads are busy, which leaves further connections in the listen backlog.
  void enqueue(std::function<void()> serve_connection) override {
    connection_count_.wait(max_thread_count_);
    ++connection_count_;
    threads_.post([this, serve_connection = std::move(serve_connection)](const std::stop_token& /*stop*/) {
      serve_connection();
      --connection_count_;
      connection_count_.notify_one();
    });
  }

  void shutdown() override { threads_.shut_down(); }

 private:
  // A new thread for each connection raises the peak memory; see journal/http-api.md.
  static constexpr std::chrono::hours kIdleTimeout{1};

  const std::size_t max_thread_count_;
  std::atomic<std::uint32_t> connection_count_ = 0;
  ThreadPool threads_;
};

}  // namespace pipesort::coordinator
