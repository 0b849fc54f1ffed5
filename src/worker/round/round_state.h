#pragma once

#include <functional>
#include <list>
#include <optional>
#include <set>

#include "util/concurrency/mutex.h"
#include "util/concurrency/wait.h"
#include "worker/round/round_machine.h"

namespace pipesort::worker {

// What the coordinator, the exchange and the threads of one round tell each other.
struct RoundState {
  RoundMachine machine;
  // Kept until the ranges arrive, because a report can be lost with its connection.
  std::optional<pb::SampleSummary> sample;
  bool is_sample_reported = false;
  // By disk index: the chunks that it has read, or failed to read.
  std::vector<std::size_t> read_counts;
  // By disk index: its reader threads that wait for a chunk buffer.
  std::vector<std::size_t> blocked_reader_counts;
  // The input files whose replica has failed, and the first few of their errors.
  std::set<std::size_t> bad_file_indexes;
  std::vector<pb::BypassedReplica> bypassed_replicas;
  std::optional<pb::RoundResult> result;
};

// A RoundState behind a mutex. The functions run with the mutex held, so they must not block. Thread-safe.
class SharedRoundState {
 public:
  explicit SharedRoundState(RoundState state) : state_(std::move(state)) {}

  template <typename Function>
  auto read(Function function) const {
    const MutexLock lock(mutex_);
    return function(state_);
  }

  template <typename Function>
  auto modify(Function function) {
    const MutexLock lock(mutex_);
    const Notifier notifier{*this};
    return function(state_);
  }

  // `predicate` also runs on the threads that modify the state. Throws CancelledError.
  template <typename Predicate>
  void wait(const std::stop_token& stop, Predicate predicate) {
    wait_and_modify(stop, predicate, [](RoundState& /*state*/) {});
  }

  // Runs `function` while `predicate` still holds.
  template <typename Predicate, typename Function>
  auto wait_and_modify(const std::stop_token& stop, Predicate predicate, Function function) {
    MutexLock lock(mutex_);
    const auto waiter = waiters_.emplace(waiters_.end());
    waiter->is_ready = [&]() REQUIRES(mutex_) { return predicate(std::as_const(state_)); };
    waiter->condition.wait(lock, stop, waiter->is_ready);
    waiters_.erase(waiter);
    throw_if_cancelled(stop);
    const Notifier notifier{*this};
    return function(state_);
  }

 private:
  struct Waiter {
    std::function<bool()> is_ready;
    std::condition_variable_any condition;
  };

  // Wakes only the threads that can continue, because the state changes several times for each chunk.
  struct Notifier {
    SharedRoundState& owner;
    ~Notifier() {
      for (Waiter& waiter : owner.waiters_) {
        if (waiter.is_ready()) waiter.condition.notify_one();
      }
    }
  };

  mutable Mutex mutex_;
  std::list<Waiter> waiters_ GUARDED_BY(mutex_);
  RoundState state_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::worker
