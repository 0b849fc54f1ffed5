#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

namespace pipesort::net {

// Runs handlers one at a time, on one or more shards. A shard is a thread with its own Asio context.
//
// Each handler holds the loop's lock, so code that is "for event loop handlers only" needs no lock of its own. The
// shards work in parallel only within run_unlocked(). Thread-safe.
class EventLoop {
 public:
  explicit EventLoop(std::size_t shard_count = 1);
  ~EventLoop();

  // Joins the threads. Handlers that have not run yet never do.
  void stop();

  // Queues `function`, which must not throw. The functions of a shard run in the order in which they were posted.
  template <typename Function>
  void post(Function&& function, std::size_t shard_index = 0) {
    asio::post(get_context(shard_index), make_handler(std::forward<Function>(function)));
  }

  // Runs `function` as a handler of shard 0, or at once if the caller is a handler or stop() has returned, and passes
  // on its exception.
  void run_and_wait(const std::function<void()>& function);

  // Returns a completion handler that calls and destroys `function` under the lock. Every asynchronous operation on
  // get_context() needs one.
  template <typename Function>
  auto make_handler(Function&& function) {
    return [this, pending = std::optional(std::forward<Function>(function))](auto&&... arguments) mutable -> void {
      const std::lock_guard lock(mutex_);
      (*pending)(std::forward<decltype(arguments)>(arguments)...);
      pending.reset();
    };
  }

  // Lets the handlers of other shards run during `function`. It holds `guard` meanwhile, so a handler that locks
  // `guard` waits for `function`. For event loop handlers only.
  template <typename Function>
  auto run_unlocked(std::mutex& guard, const Function& function) {
    struct Relock {
      ~Relock() { mutex.lock(); }
      std::mutex& mutex;
    };
    const Relock relock{mutex_};
    const std::lock_guard guard_lock(guard);
    mutex_.unlock();
    return function();
  }

  std::size_t get_shard_count() const { return shards_.size(); }
  // Returns the CPU time of the shard's thread. For event loop handlers only.
  double get_cpu_seconds(std::size_t shard_index) const;
  bool is_current_shard(std::size_t shard_index) {
    return get_context(shard_index).get_executor().running_in_this_thread();
  }
  asio::io_context& get_context(std::size_t shard_index = 0) { return shards_[shard_index].context; }

 private:
  struct Shard {
    asio::io_context context{/*concurrency_hint=*/1};
    asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
    std::thread thread;
    clockid_t cpu_clock = 0;
  };

  std::mutex mutex_;
  std::atomic<bool> is_stopped_ = false;
  std::deque<Shard> shards_;
};

}  // namespace pipesort::net
