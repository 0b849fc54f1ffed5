#pragma once

#include <httplib.h>

#include <atomic>
#include <thread>
#include <vector>

#include "util/blocking_queue.h"

namespace pipesort::coordinator {

// Serves each HTTP connection on a thread of its own, starting threads as they are needed. cpp-httplib's pool has a
// fixed size, which waiting clients would exhaust. ThreadPool does not keep idle threads, which raises the peak memory
// (journal/http-api.md). Only the accepting thread may call the methods.
class ConnectionThreads final : public httplib::TaskQueue {
 public:
  explicit ConnectionThreads(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  // Blocks while all threads are busy, which leaves further connections in the listen backlog.
  void enqueue(std::function<void()> serve_connection) override {
    connection_count_.wait(max_thread_count_);
    if (++connection_count_ > threads_.size()) threads_.emplace_back([this] { serve_connections(); });
    connections_.push(std::move(serve_connection));
  }

  void shutdown() override {
    connections_.close();
    threads_.clear();
  }

 private:
  void serve_connections() {
    while (const auto serve_connection = connections_.pop({})) {
      (*serve_connection)();
      --connection_count_;
      connection_count_.notify_one();
    }
  }

  const std::size_t max_thread_count_;
  BlockingQueue<std::function<void()>> connections_;
  std::atomic<std::uint32_t> connection_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace pipesort::coordinator
