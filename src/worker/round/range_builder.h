#pragma once

#include <atomic>

#include "sort/merge/run_store.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// The receiving half of a round: sorts the member's range into runs, and merges them into a synced partition.
class RangeBuilder {
 public:
  // The arguments must outlive the builder.
  RangeBuilder(Round& round, exchange::Exchange& exchange);

  // Returns the fields of the result that describe the output. Call it once, after the ranges have arrived.
  // Throws TaskError if the range outgrows its reserved space, and the errors of RunStore and of the output's writer.
  pb::RoundResult build(const std::stop_token& stop);

  // Thread-safe.
  std::uint64_t get_received_record_count() const { return received_record_count_; }
  std::uint64_t get_output_record_count() const { return output_record_count_; }

 private:
  sort::RunStoreSettings make_store_settings() const;
  void receive_batches(sort::RunStore& store, const std::stop_token& stop);
  void count_received_records(std::uint64_t record_count);
  pb::RoundResult merge_runs(sort::RunStore& store, const std::stop_token& stop);
  void enter_phase(pb::RoundProgress::Phase phase);

  Round& round_;
  exchange::Exchange& exchange_;
  std::atomic<std::uint64_t> received_record_count_ = 0;
  std::atomic<std::uint64_t> output_record_count_ = 0;
};

}  // namespace pipesort::worker
