#pragma once

#include <atomic>

#include "exchange/exchange.h"
#include "sort/merge/run_store.h"
#include "util/concurrency/mutex.h"
#include "worker/round/partition_sink.h"

namespace pipesort::worker {

// The threads of a member's receiving half: sorts its ranges into runs, and merges them into synced partitions.
class RangeBuilder {
 public:
  // The arguments must outlive the builder.
  RangeBuilder(Round& round, exchange::Exchange& exchange) : round_(round), exchange_(exchange) {}

  // Ends with RoundMachine::finish_merge(). Call it once, after the ranges have arrived. If a disk with runs fails or
  // becomes too slow during the merge, redundant output is truncated there, and other output is discarded.
  // Throws TaskError if the range outgrows its reserved space, and the errors of RunStore and of the output's writer.
  void build(const std::stop_token& stop);

  // Thread-safe.
  void fill_progress(pb::RoundProgress& progress) const;

 private:
  // The arguments of RoundMachine::finish_merge().
  struct Output {
    pb::RoundResult result;
    std::optional<std::string> cut;
  };

  Output sort_ranges(const std::stop_token& stop);
  void discard_records(const std::stop_token& stop);
  void receive_batches(sort::RunStore& store, const std::stop_token& stop);
  void count_received_records(std::uint64_t record_count);
  double get_capacity_factor(const sort::RunStore& store) const;
  void announce_capacity(const sort::RunStore& store);
  void update_expected_record_count(sort::RunStore& store) const;
  double get_withheld_fraction() const;
  std::uint64_t get_planned_record_count() const;
  void follow_progress(sort::RunStore& store, const std::stop_token& stop);
  void follow_merge_limit(sort::RunStore& store, const std::stop_token& stop);
  Output merge_runs(sort::RunStore& store, const std::stop_token& stop);

  Round& round_;
  exchange::Exchange& exchange_;
  std::atomic<std::uint64_t> received_record_count_ = 0;
  std::atomic<std::uint64_t> output_record_count_ = 0;
  // Held while a thread takes a batch, so that the machine learns the batches in the exchange's order.
  Mutex receive_mutex_;

  pb::RereadPlan plan_;
  std::uint64_t planned_record_capacity_ = 0;

  mutable Mutex mutex_;
  std::vector<double> merge_start_busy_seconds_ GUARDED_BY(mutex_);
  pb::RoundProgress store_progress_ GUARDED_BY(mutex_);
  std::optional<Stopwatch> merge_stopwatch_ GUARDED_BY(mutex_);
  // As last announced.
  double capacity_factor_ GUARDED_BY(mutex_) = 0;
};

}  // namespace pipesort::worker
