#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "storage/files/storage_context.h"
#include "storage/parity/codec.h"
#include "storage/parity/topology.h"
#include "storage/peer_client.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Sends the units of data files to the accumulators of a plan. An accumulator that fails gets no more units, and its
// unacknowledged ones go to others. A unit that no accumulator takes stays unprotected, which the coordinator finds in
// the accumulators' groups. Thread-safe.
class ParitySender {
 public:
  // Where units come from.
  struct Source {
    std::uint64_t file_id = 0;
    // The member that stores the file.
    std::string worker;
    std::uint32_t layout_index = 0;
    // All units of that member in that layout, or 0 if unknown. A wrong count costs only space.
    std::uint64_t expected_unit_count = 0;
    // See SegmentSchedule.
    std::uint64_t position = 0;
  };

  // The members of `plan` need names and addresses. Does not block.
  ParitySender(const StorageContext& context, const pb::ParityPlan& plan);
  ParitySender(const ParitySender&) = delete;
  ParitySender& operator=(const ParitySender&) = delete;
  ~ParitySender();

  const pb::ParityPlan& get_plan() const { return plan_; }

  // Queues `bytes`, which lie in `owner`, as consecutive units, without waiting: the caller's buffer pool bounds the
  // bytes in flight. Only the last unit of a file may be short. Accumulators check each unit against its producer's
  // `block_crcs`, as far as they are given, and otherwise against the bytes as they are now.
  void send_units(const Source& source, std::uint32_t first_unit_index, const std::shared_ptr<const Buffer>& owner,
                  MutableBytes bytes, KnownCrcs block_crcs = {});

  // Returns the latest reply of an accumulator.
  pb::PositionWindow get_position_window();

  // Stops using the accumulators that have a parity file on `worker` at once, instead of after the failure timeout.
  void drop_worker(const std::string& worker);

  // Waits until each queued unit is acknowledged, or has no accumulator left. Throws CancelledError.
  void wait_until_sent(const std::stop_token& stop);

 private:
  struct Accumulator {
    std::string address;
    // The workers with its parity files.
    std::vector<std::string> workers;
    std::size_t pending_count = 0;
    // A stop marks the accumulator as failed, and cancels its calls.
    std::stop_source failure;
  };

  // The accumulators for the files of one member in one layout.
  struct Rotation {
    std::uint32_t domain_index = 0;
    std::vector<Accumulator*> accumulators;
    // For each accumulator: its part of the expected units, less those that it has been sent.
    std::map<const Accumulator*, std::int64_t> quotas;
    std::size_t next_index = 0;
  };

  Rotation& find_or_add_rotation(const Source& source) REQUIRES(mutex_);
  Accumulator* choose_accumulator(Rotation& rotation) const;

  void send_unit(Rotation& rotation, const std::string& request, const std::shared_ptr<const Buffer>& unit);
  void start_unit();
  void finish_unit();

  const pb::ParityPlan plan_;
  const Seconds failure_timeout_;
  PeerClient& peers_;
  Mutex mutex_;
  std::condition_variable_any sent_;
  // By layout index and member index.
  std::map<std::pair<std::uint32_t, std::uint32_t>, Accumulator> accumulators_ GUARDED_BY(mutex_);
  std::map<std::pair<std::uint32_t, std::string>, Rotation> rotations_ GUARDED_BY(mutex_);
  std::vector<std::string> dropped_workers_ GUARDED_BY(mutex_);
  pb::PositionWindow position_window_ GUARDED_BY(mutex_);
  std::size_t pending_unit_count_ GUARDED_BY(mutex_) = 0;
};

// Tells this worker's accumulators in `plan` not to wait for more of its units. Does not block, and ignores failures,
// which cost only that wait. Does nothing if `plan` has several layouts, whose jobs are long compared with it.
void announce_end_of_units(const StorageContext& context, const pb::ParityPlan& plan);

}  // namespace pipesort::storage
