#pragma once

#include <map>
#include <span>
#include <vector>

#include "worker/round/chunk_queue.h"

namespace pipesort::worker {

// No fetch is faster than this, and healthy disks pause for almost as long.
inline constexpr double kMinFetchSeconds = 0.5;

// Decides whether a member's own disk or another source delivers a chunk sooner. To *fetch* a chunk is to get it from
// another replica, or to have other members rebuild it from parity. It does no I/O. Not thread-safe.
//
// In each step, a slow disk reads for as long as a typical disk needs for the whole step. The other reads are *late*.
class SourcePolicy {
 public:
  // `input` must outlive the object. A disk transfers about `extent_bytes` before it turns to another request.
  SourcePolicy(const InputLayout& input, std::size_t disk_count, std::uint64_t extent_bytes);

  void set_advice(const pb::ReadAdvice& advice) { advice_ = advice; }
  const pb::ReadAdvice& get_advice() const { return advice_; }
  // `seconds` have passed. `disk_rates` are in bytes per second, and zero for a failed disk.
  void advance_time(double seconds, std::span<const double> disk_rates);
  double get_disk_rate(std::size_t disk_index) const { return disks_[disk_index].bytes_per_second; }
  // Spilled runs have no other source, so a slow disk leaves time for them.
  void set_run_bytes(std::size_t disk_index, std::uint64_t bytes) { disks_[disk_index].run_bytes = bytes; }

  // A read is pending between these calls, even if its chunk has been fetched meanwhile.
  void add_pending_read(const ChunkRead& read);
  void remove_pending_read(const ChunkRead& read);

  // Returns whether the disk is slow, and has a read that should have ended long ago.
  bool is_stalled(std::size_t disk_index) const;
  // Returns whether the file's disk is slow, compared with its other sources.
  bool has_faster_source(std::size_t file_index) const;
  // Returns whether `read` would be late if its disk had to read `bytes` more, and a fetch would help.
  bool should_fetch(const ChunkRead& read, std::uint64_t bytes) const;
  // Returns whether `read` is pending and overdue, and a fetch would help.
  bool should_duplicate(const ChunkRead& read) const;
  // Returns the disk's part of the second reads, as a multiple of the schedule's. It has `unread_bytes` of first reads.
  double get_reread_weight(std::size_t disk_index, std::uint64_t unread_bytes) const;
  double estimate_fetch_seconds() const;

 private:
  struct PendingRead {
    std::uint32_t step = 0;
    std::uint64_t bytes = 0;
    double deadline_seconds = 0;
  };

  struct DiskState {
    double bytes_per_second = 0;
    std::uint64_t run_bytes = 0;
    // By ChunkRead::id.
    std::map<std::uint64_t, PendingRead> pending_reads;
    // By step: the time for which its reads have been pending.
    std::map<std::uint32_t, double> read_seconds;
  };

  bool is_disk_slow(std::size_t disk_index) const;
  bool has_replica_below_rank(std::size_t file_index, int slowness_rank) const;
  bool is_late(std::size_t disk_index, std::uint32_t step, std::uint64_t bytes) const;
  // Returns the time for the disk's pending reads and `bytes` more.
  double estimate_read_seconds(std::size_t disk_index, std::uint64_t bytes) const;

  const InputLayout& input_;
  const std::uint64_t extent_bytes_;
  pb::ReadAdvice advice_;
  std::vector<DiskState> disks_;
  double seconds_ = 0;
};

}  // namespace pipesort::worker
