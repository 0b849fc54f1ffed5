#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <functional>
#include <thread>

namespace pipesort::net {

// One thread that runs an Asio context. Thread-safe.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop() { stop(); }

  // Joins the thread. Functions that have not run yet never do.
  void stop();

  // Queues `function`, which must not throw. Functions run in the order in which they were posted.
  template <typename Function>
  void post(Function&& function) {
    asio::post(context_, std::forward<Function>(function));
  }

  // Runs `function` on the loop's thread, which may be the caller, and passes on its exception.
  void run_and_wait(const std::function<void()>& function);

  asio::io_context& get_context() { return context_; }

 private:
  asio::io_context context_{/*concurrency_hint=*/1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  std::thread thread_;
};

}  // namespace pipesort::net
