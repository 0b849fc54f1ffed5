#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "io/disk_set.h"
#include "worker/round/round_input.h"

namespace pipesort::worker {

// The chunks that this member still has to scan, by disk. Thread-safe.
//
// Every chunk of an owned or adopted file is either taken here, or given to a member with the same epoch. A chunk that
// was given away returns to the queue when its thief leaves the round.
class ChunkQueue {
 public:
  // Queues the files that the member owns. `input` and `disks` must outlive the queue.
  ChunkQueue(const RoundInput& input, io::DiskSet& disks, std::uint64_t chunk_record_count);

  // Returns the next chunk on a disk, if there is one.
  std::optional<Chunk> take(std::size_t disk_index);

  // Serves a thief, from the disk that has the most work left.
  pb::StealResponse take_for_steal(const pb::StealRequest& request);

  // Queues what another member's take_for_steal() returned. Throws CorruptionError if the records do not exist.
  void add_stolen(const pb::StealResponse& response);

  // Moves to the update's epoch, and queues the work of the members that have left.
  void apply_update(const pb::RoundUpdate& update);

  std::uint32_t get_epoch() const;

  // Returns the epoch if no chunk is queued in it.
  std::optional<std::uint32_t> get_drained_epoch() const;

 private:
  struct DiskQueue {
    std::deque<Chunk> chunks;
    std::uint64_t bytes = 0;
    io::DeclaredBytes declared_reads;
  };

  void add_records(std::size_t file_index, std::uint64_t first_record, std::uint64_t record_count);
  Chunk remove_chunk(DiskQueue& queue, const std::deque<Chunk>::iterator& position);
  void scatter_chunks(std::deque<Chunk>& chunks) const;

  const RoundInput& input_;
  io::DiskSet& disks_;
  const std::uint64_t chunk_record_count_;
  mutable std::mutex mutex_;
  std::vector<DiskQueue> queues_;
  std::uint32_t epoch_ = 0;
  std::set<std::uint64_t> adopted_file_ids_;
  std::map<std::uint32_t, std::vector<Chunk>> given_chunks_by_member_;
};

}  // namespace pipesort::worker
