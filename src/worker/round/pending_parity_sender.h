#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>

#include "storage/parity/sender.h"
#include "storage/replica_reader.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// Returns `settings` with less memory for runs if the round has pending parity files, whose buffers borrow it.
plan::PipelineSettings reserve_pending_parity_memory(const pb::RoundSpec& spec, std::size_t disk_count,
                                                     plan::PipelineSettings settings);

// Adds what each disk has to read of the round's pending parity files to `disk_bytes`.
void add_pending_parity_bytes(const pb::RoundSpec& spec, std::span<double> disk_bytes);

// Reads the units of RoundSpec.pending_parity_files, and sends them to the accumulators of the round. The merge has
// precedence on the disks and in the arena.
class PendingParitySender {
 public:
  // `round` must outlive the object.
  explicit PendingParitySender(Round& round) : round_(round) {}

  // Call it once, after the ranges have arrived. Returns when the accumulators have all readable units, or after
  // end_sending(). Throws CancelledError.
  void run(const std::stop_token& stop);

  // These two are thread-safe.
  void end_sending() { end_source_.request_stop(); }
  std::uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  struct Unit {
    const pb::DataFile* file = nullptr;
    std::uint32_t index = 0;
  };
  struct UnitRead {
    Unit unit;
    storage::PendingRead read;
  };

  std::deque<Unit> list_units() const;
  void send_units(const std::stop_token& stop);
  // Returns false if there is no buffer for the unit now.
  bool try_start_read(const Unit& unit);
  void send_first_read(const std::stop_token& stop);

  Round& round_;
  std::stop_source end_source_;
  // By file ID.
  std::map<std::uint64_t, storage::ReplicaReader> readers_;
  std::set<std::uint64_t> failed_file_ids_;
  std::deque<UnitRead> reads_;
  // A disk may release a buffer after the round has ended.
  const std::shared_ptr<std::atomic<std::size_t>> buffer_count_ = std::make_shared<std::atomic<std::size_t>>(0);
  std::atomic<std::uint64_t> read_bytes_ = 0;
  // It outlasts end_sending(), because the cancellation of a call would also fail the merge's calls on its connection.
  std::optional<storage::ParitySender> sender_;
};

}  // namespace pipesort::worker
