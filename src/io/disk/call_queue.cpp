#include "io/disk/call_queue.h"

#include <pthread.h>

#include <algorithm>
#include <thread>

#include "io/disk/disk_dispatcher.h"
#include "util/concurrency/wait.h"

namespace pipesort::io {
namespace {

// Starting a thread takes about a thousandth of this, and idle threads count toward the system's limits.
constexpr Seconds kCallThreadIdleTimeout{0.02};

std::exception_ptr make_shutdown_error() {
  return std::make_exception_ptr(CancelledError("the file system's call queue has been shut down"));
}

}  // namespace

void CallQueue::submit(CallOptions options, std::function<void()> function, DiskCallback callback) {
  MutexLock lock(mutex_);
  std::exception_ptr error = is_shut_down_ ? make_shutdown_error() : failure_;
  if (!error && !provide_thread()) {
    error = std::make_exception_ptr(ThreadLimitError("cannot start a thread to access {}", options.path.string()));
  }
  if (!error) return enqueue(std::move(options), std::move(function), std::move(callback));
  lock.unlock();
  callback({.error = error});
}

std::shared_ptr<void> CallQueue::defer_destruction(std::shared_ptr<void> object, const std::filesystem::path& path) {
  return {nullptr,
          [self = shared_from_this(), object = std::move(object), name = path.string()](void* /*address*/) mutable {
            const MutexLock lock(self->mutex_);
            // The queue's thread destroys the function. If none can be started, that of a later call does.
            self->provide_thread();
            self->enqueue(
                {.path = name, .frees_blocks = true}, [object = std::move(object)] {}, /*callback=*/nullptr);
          }};
}

bool CallQueue::provide_thread() {
  if (thread_count_ >= std::min(max_thread_count_, running_.size() + 1)) return true;
  try {
    std::thread([self = shared_from_this()] { self->run_thread(); }).detach();
    ++thread_count_;
  } catch (const std::system_error&) {
    // The process has reached a limit.
  }
  return thread_count_ > 0;
}

void CallQueue::enqueue(CallOptions options, std::function<void()> function, DiskCallback callback) {
  Call& call = queued_.emplace_back();
  call.options = std::move(options);
  call.function = std::move(function);
  call.callback = std::move(callback);
  call_queued_.notify_one();
}

void CallQueue::run_thread() {
  ::pthread_setname_np(::pthread_self(), "file-calls");
  MutexLock lock(mutex_);
  while (true) {
    call_queued_.wait_for(lock, kCallThreadIdleTimeout,
                          [&]() REQUIRES(mutex_) { return !queued_.empty() || is_shut_down_; });
    if (queued_.empty()) break;
    run_next_call(lock);
  }
  --thread_count_;
}

void CallQueue::run_next_call(MutexLock& lock) {
  const auto call = queued_.begin();
  running_.splice(running_.end(), queued_, call);
  if (!queued_.empty()) provide_thread();
  call->start_time = Clock::now();
  const DiskResult result = run_unlocked(lock, [&]() -> DiskResult {
    const ScopedCallCounterReset reset(call->deadline_check_count);
    const std::function<void()> function = std::exchange(call->function, nullptr);
    try {
      throw_if_cancelled(call->options.stop);
      function();
      return {};
    } catch (...) {
      return {.error = std::current_exception()};
    }
  });
  DiskCallback callback = std::move(call->callback);
  running_.erase(call);
  if (std::ranges::none_of(running_, &Call::blocks_queue)) failure_ = nullptr;
  ++active_callback_count_;
  if (callback) run_unlocked(lock, [&] { std::exchange(callback, nullptr)(result); });
  --active_callback_count_;
  call_finished_.notify_all();
}

std::optional<std::string> CallQueue::check_deadline(Seconds io_timeout) {
  const MutexLock lock(mutex_);
  for (Call& call : running_) {
    if (call.blocks_queue || ++call.deadline_check_count <= kChecksPerIoTimeout) continue;
    return fmt::format("a system call for {} exceeded io_timeout={} s", call.options.path.string(), io_timeout.count());
  }
  return std::nullopt;
}

void CallQueue::fail_all_calls(const std::exception_ptr& error) {
  MutexLock lock(mutex_);
  for (Call& call : running_) call.blocks_queue = true;
  if (!running_.empty()) failure_ = error;
  fail_calls(lock, error, /*is_redundant_only=*/false);
}

void CallQueue::fail_redundant_calls(const std::exception_ptr& error) {
  MutexLock lock(mutex_);
  fail_calls(lock, error, /*is_redundant_only=*/true);
}

void CallQueue::fail_calls(MutexLock& lock, const std::exception_ptr& error, bool is_redundant_only) {
  const auto is_selected = [&](const Call& call) {
    return call.callback && (!is_redundant_only || call.options.stall_policy != StallPolicy::kWait);
  };
  std::list<Call> failed_calls;
  for (Call& call : running_) {
    if (is_selected(call)) failed_calls.emplace_back().callback = std::exchange(call.callback, nullptr);
  }
  for (auto next = queued_.begin(); next != queued_.end();) {
    if (const auto call = next++; is_selected(*call)) failed_calls.splice(failed_calls.end(), queued_, call);
  }
  ++active_callback_count_;
  run_unlocked(lock, [&] {
    for (; !failed_calls.empty(); failed_calls.pop_front()) failed_calls.front().callback({.error = error});
  });
  --active_callback_count_;
  call_finished_.notify_all();
}

double CallQueue::get_running_seconds() const {
  const MutexLock lock(mutex_);
  const auto call = std::ranges::find_if(running_, [](const Call& entry) { return !entry.options.frees_blocks; });
  return call == running_.end() ? 0 : Seconds(Clock::now() - call->start_time).count();
}

bool CallQueue::has_running_call() const {
  const MutexLock lock(mutex_);
  return !running_.empty();
}

void CallQueue::shut_down(Seconds timeout) {
  MutexLock lock(mutex_);
  is_shut_down_ = true;
  call_queued_.notify_all();
  fail_calls(lock, make_shutdown_error(), /*is_redundant_only=*/false);
  // Destructions for which no thread could be started are left to the destructor of queued_.
  call_finished_.wait_for(lock, timeout, [&]() REQUIRES(mutex_) {
    return failure_ || thread_count_ == 0 || (running_.empty() && queued_.empty());
  });
  call_finished_.wait(lock, [&]() REQUIRES(mutex_) { return active_callback_count_ == 0; });
}

}  // namespace pipesort::io
