#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "exchange/marker.h"

namespace pipesort::worker {

// A part of a holder's buckets that a merge round sends at once.
struct BucketRead {
  std::uint32_t step = 0;
  // Absent if the records are in memory.
  std::optional<std::size_t> disk_index;
  std::uint64_t bytes = 0;
};

// The sending half of a member's merge round: which buckets to read and to send next, and which marker. Reads are named
// by their indexes. It does no I/O. Not thread-safe.
//
// Each disk reads ahead as far as its buffers allow. A step may be sent once the member's own receiver has completed
// all steps but one before it, so a receiver needs memory for two steps besides those that it is merging.
class BucketSendMachine {
 public:
  // `reads` ascend by step, up to `last_step`.
  BucketSendMachine(std::vector<BucketRead> reads, std::size_t disk_count, std::size_t buffers_per_disk,
                    std::uint32_t last_step);

  const BucketRead& get_read(std::size_t index) const { return reads_[index]; }
  // Returns the reads that the disks can start now. Each has a buffer until finish_read().
  std::vector<std::size_t> take_disk_reads();
  void end_disk_read(std::size_t index);

  bool has_sendable_read(std::uint32_t completed_step_count) const;
  std::size_t take_sendable_read();
  // The read's records are in pages.
  void finish_read(std::size_t index);

  // The caller sends the partly filled pages, and then the marker.
  bool has_marker() const { return find_marker() > marker_; }
  exchange::Marker take_marker() { return marker_ = find_marker(); }

  // Returns what a disk has not delivered yet.
  std::uint64_t get_unread_bytes(std::size_t disk_index) const { return disks_[disk_index].unread_bytes; }
  // Returns what it has not started, of the steps that are due soon. Output should be placed around that.
  std::uint64_t get_upcoming_bytes(std::size_t disk_index) const;

 private:
  struct DiskState {
    std::deque<std::size_t> queued_indexes;
    std::size_t free_buffer_count = 0;
    std::uint64_t unread_bytes = 0;
  };

  exchange::Marker find_marker() const;

  std::vector<BucketRead> reads_;
  std::vector<DiskState> disks_;
  // The step, whether it is in memory, and the index. Within a step, a read from a disk goes first to free its buffer.
  std::set<std::tuple<std::uint32_t, bool, std::size_t>> loaded_reads_;
  // By step.
  std::vector<std::size_t> unfinished_counts_;
  exchange::Marker marker_ = 0;
};

}  // namespace pipesort::worker
