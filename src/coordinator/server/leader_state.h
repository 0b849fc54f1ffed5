#pragma once

#include <condition_variable>
#include <functional>

#include "catalog/leadership.h"
#include "coordinator/core/job_error.h"
#include "coordinator/leader/coordinator.h"
#include "util/concurrency/mutex.h"
#include "util/error.h"

namespace pipesort::coordinator {

// The state machine of the current term, if this process leads, behind the one mutex that serializes its inputs.
// Thread-safe.
class LeaderState {
 public:
  // Makes `coordinator` available until detach(). If an input throws anything but an Error, its state is unknown: it
  // becomes unavailable at once.
  void attach(Coordinator& coordinator, const catalog::Leadership& leadership);
  // Waits for the call in progress, and wakes the waiting threads.
  void detach();

  // Does not wait for the call in progress, which may block beyond the end of the lease.
  bool is_leader() const;

  // Returns the result of invoking `function` on the state machine, with exclusive access. Throws UnavailableError if
  // this process does not lead, or stops leading during the call, and passes on any Error.
  template <typename Function, typename... Arguments>
  auto call(Function function, const Arguments&... arguments) {
    const MutexLock lock(mutex_);
    try {
      return std::invoke(function, get_coordinator(), arguments...);
    } catch (const Error&) {
      throw;
    } catch (const std::exception& error) {
      // A query has changed nothing, and its client would repeat it to each later leader.
      if constexpr (std::is_invocable_v<Function, const Coordinator&, const Arguments&...>) {
        if (dynamic_cast<const catalog::LeadershipLost*>(&error) == nullptr) throw make_internal_error(error);
      }
      discard_coordinator(error);
    }
  }

  // Returns when `condition`, which is tested after each change of a job, holds or `timeout` has passed. Throws as
  // call() does.
  void wait_until(const std::function<bool(const Coordinator&)>& condition, Seconds timeout);

  // Has workers confirm their imported files, and waits briefly for them, so that the next call sees the current health
  // of datasets. Throws as call() does.
  void check_imports(ImportCheckScope scope);

  // May be called from within call().
  void notify_waiters() { state_changed_.notify_all(); }

 private:
  Coordinator& get_coordinator() const REQUIRES(mutex_);
  [[noreturn]] void discard_coordinator(const std::exception& error);

  Mutex mutex_;
  // Keeps detach() from returning while is_leader() uses leadership_.
  mutable Mutex detach_mutex_;
  std::condition_variable state_changed_;
  std::atomic<bool> is_attached_ = false;
  Coordinator* coordinator_ GUARDED_BY(mutex_) = nullptr;
  const catalog::Leadership* leadership_ = nullptr;
};

}  // namespace pipesort::coordinator
