#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <set>

#include "proto/sort_round.pb.h"
#include "util/wait.h"

namespace pipesort::worker {

// What the coordinator, the exchange and the threads of one round tell each other.
struct RoundState {
  // The latest instruction.
  pb::RoundUpdate update;
  // Kept until the ranges arrive, because a report can be lost with its connection.
  std::optional<pb::SampleSummary> sample;
  bool is_sample_reported = false;
  pb::RoundProgress::Phase phase = pb::RoundProgress::sample;
  // Disks that have read a chunk, so that their rate estimate is current, or that have none to read.
  std::set<std::size_t> measured_disk_indexes;
  // Members that did not answer a call.
  std::set<std::uint32_t> silent_member_indexes;
  // The epoch of the latest end marker that this member sent, and what it had scanned by then.
  std::optional<std::uint32_t> finished_epoch;
  pb::RoundResult scan_result;
  // Incremented when the exchange's state changes.
  std::uint64_t exchange_change_count = 0;
  // The output is synced, and the merge has released its memory.
  bool is_merged = false;
  std::optional<pb::RoundResult> result;

  bool has_ranges() const { return !update.ranges().empty(); }
  std::uint32_t get_epoch() const { return update.lost_member_indexes().size(); }
  bool is_lost(std::uint32_t member_index) const {
    return std::ranges::count(update.lost_member_indexes(), member_index) > 0;
  }
};

// A RoundState behind a mutex. The functions run with the mutex held, so they must not block. Thread-safe.
class SharedRoundState {
 public:
  template <typename Function>
  auto read(Function function) const {
    const std::lock_guard lock(mutex_);
    return function(state_);
  }

  // Wakes the waiting threads.
  template <typename Function>
  void modify(Function function) {
    const std::lock_guard lock(mutex_);
    function(state_);
    changed_.notify_all();
  }

  // Throws CancelledError.
  template <typename Predicate>
  void wait(const std::stop_token& stop, Predicate predicate) const {
    std::unique_lock lock(mutex_);
    wait_until(changed_, lock, stop, [&] { return std::invoke(predicate, state_); });
  }

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  RoundState state_;
};

}  // namespace pipesort::worker
