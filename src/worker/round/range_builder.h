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
  // The time for which the average sort thread has waited for records.
  double get_receive_wait_seconds() const {
    return receive_wait_seconds_ / static_cast<double>(round_.settings.sort_thread_count);
  }
  // Returns whether a grant to defer would arrive before the memory for it goes to the run store.
  bool can_accept_deferral() const;

 private:
  sort::RunStoreSettings make_store_settings() const;
  void receive_batches(sort::RunStore& store, const std::stop_token& stop);
  double get_received_fraction() const;
  void count_received_records(std::uint64_t record_count);
  void release_unused_deferral_memory(sort::RunStore& store, const std::stop_token& stop);
  std::vector<pb::AnnounceRunsRequest> take_announcements(const std::stop_token& stop);
  pb::RoundResult merge_runs(sort::RunStore& store, const std::stop_token& stop);
  void enter_phase(pb::RoundProgress::Phase phase);

  Round& round_;
  exchange::Exchange& exchange_;
  std::atomic<std::uint64_t> received_record_count_ = 0;
  std::atomic<std::uint64_t> output_record_count_ = 0;
  std::atomic<double> receive_wait_seconds_ = 0;
  std::mutex announcements_mutex_;
  // By sender index.
  std::map<std::uint32_t, pb::AnnounceRunsRequest> announcements_;
  const RoundService::Endpoint announcement_endpoint_;
};

}  // namespace pipesort::worker
