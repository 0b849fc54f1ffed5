#pragma once

#include <atomic>
#include <filesystem>
#include <list>
#include <optional>
#include <string>

#include "io/disk/disk_request.h"

namespace pipesort::io {

struct CallOptions {
  // Appears in the message of a timeout.
  std::filesystem::path path;
  // A call that has not started fails with CancelledError, and CallQueue::run() abandons one that has.
  std::stop_token stop;
  // The remaining fields apply to the calls of a Disk.
  IoDirection direction = IoDirection::kWrite;
  StallPolicy stall_policy = StallPolicy::kWait;
  // Freeing many blocks can take a healthy disk seconds, so it is no evidence of a stall.
  bool frees_blocks = false;
};

// Runs the system calls other than transfers and syncs for one disk or root. Any of them, including open, stat and
// close, can block for as long as its file system hangs, so they run on the threads of this queue, and the caller can
// *abandon* them: it gets an error, and the call continues. The function of a call must therefore own everything that
// it uses, and hold neither a shared mutex nor an arena's memory. Thread-safe.
class CallQueue : public std::enable_shared_from_this<CallQueue> {
 public:
  // Use std::make_shared. Threads start on demand, and exit when idle. Each holds a reference to the queue.
  explicit CallQueue(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  // Does not block. `callback` gets the exception of `function`, or the reason for abandoning it.
  void submit(CallOptions options, std::function<void()> function, DiskCallback callback);

  // Waits for `function`, and returns its result. Throws what the callback of submit() gets, and CancelledError.
  template <typename Function>
  auto run(const CallOptions& options, Function function) {
    return wait_for_call(options.stop, std::move(function), std::bind_front(&CallQueue::submit, this, options));
  }

  // Implements run() for any `submit_call(function, callback)`.
  template <typename Function, typename Submit>
  static auto wait_for_call(const std::stop_token& stop, Function function, const Submit& submit_call) {
    using Result = std::invoke_result_t<Function>;
    const DiskFuture future;
    if constexpr (std::is_void_v<Result>) {
      submit_call(std::move(function), future.make_callback());
      future.wait(stop);
    } else {
      const auto result = std::make_shared<std::optional<Result>>();
      submit_call([result, function = std::move(function)] { result->emplace(function()); }, future.make_callback());
      future.wait(stop);
      return Result(std::move(**result));
    }
  }

  // Returns a reference to `object`, whose destructor makes system calls for `path`. Its last copy is destroyed without
  // blocking, because this queue runs that destructor.
  template <typename Object>
  std::shared_ptr<Object> adopt_object(const std::shared_ptr<Object>& object, const std::filesystem::path& path) {
    return {defer_destruction(object, path), object.get()};
  }
  std::shared_ptr<File> adopt_file(const std::shared_ptr<File>& file) { return adopt_object(file, file->get_path()); }

  // Counts one of the kChecksPerIoTimeout checks of a deadline. Returns a description of a call in which one system
  // call has exceeded `io_timeout`, unless fail_all_calls() has abandoned it.
  std::optional<std::string> check_deadline(Seconds io_timeout);
  // Fails all pending calls, and all later ones until those that are running now have returned.
  void fail_all_calls(const std::exception_ptr& error);
  // Fails the pending calls whose stall_policy is not kWait.
  void fail_redundant_calls(const std::exception_ptr& error);

  // Returns the age of the oldest running call that frees no blocks, or zero.
  double get_running_seconds() const;
  bool has_running_call() const;

  // Cancels queued and later calls. Waits up to `timeout` for running ones, unless fail_all_calls() has abandoned one.
  void shut_down(Seconds timeout);

 private:
  struct Call {
    CallOptions options;
    std::function<void()> function;
    // Empty if the call destroys an object, or has been abandoned.
    DiskCallback callback;
    Clock::time_point start_time;
    // Since the start of its latest system call.
    std::atomic<int> deadline_check_count = 0;
    bool blocks_queue = false;
  };

  std::shared_ptr<void> defer_destruction(std::shared_ptr<void> object, const std::filesystem::path& path);
  // Starts a thread unless one is free or still starting. The thread that takes a call provides the next, so a burst of
  // short calls needs few. Returns whether the queue has any thread.
  bool provide_thread() REQUIRES(mutex_);
  void enqueue(CallOptions options, std::function<void()> function, DiskCallback callback) REQUIRES(mutex_);
  void run_thread();
  void run_next_call(MutexLock& lock) REQUIRES(mutex_);
  void fail_calls(MutexLock& lock, const std::exception_ptr& error, bool is_redundant_only) REQUIRES(mutex_);

  const std::size_t max_thread_count_;
  mutable Mutex mutex_;
  std::condition_variable call_queued_;
  std::condition_variable call_finished_;
  std::list<Call> queued_ GUARDED_BY(mutex_);
  std::list<Call> running_ GUARDED_BY(mutex_);
  std::size_t thread_count_ GUARDED_BY(mutex_) = 0;
  std::size_t active_callback_count_ GUARDED_BY(mutex_) = 0;
  // Set while a running call has blocks_queue.
  std::exception_ptr failure_ GUARDED_BY(mutex_);
  bool is_shut_down_ GUARDED_BY(mutex_) = false;
};

}  // namespace pipesort::io
