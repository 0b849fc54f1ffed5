#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "worker/round/input_layout.h"
#include "worker/round/presorted_index.h"

namespace pipesort::worker {

// A chunk that has to be read.
struct ChunkRead {
  Chunk chunk;
  // Zero for a first read, unless it is presorted. A second read sends the records from the cut of its step on.
  std::uint32_t step = 0;
  // Of a first read: its extent's position among those of its disk, counted from the last. It selects `cut_step`; 1
  // selects none.
  double tail_fraction = 1;
  // Of a first read that has been taken: it withholds the records from the cut of this step on, or none if zero.
  std::uint32_t cut_step = 0;
  // Of a second read: the CRC-32 of the first, if any.
  std::optional<std::uint32_t> crc;
  // A first read in any step, and the chunk's only one. None of its records lies below the cut of that step.
  bool is_presorted = false;
  // An earlier round has tallied the chunk, so this one only sends its unfinished records.
  bool is_tallied = false;
  // Of a read that has been taken. A fetch that repeats a read has the same ID.
  std::uint64_t id = 0;
  bool is_fetched = false;

  bool is_first_read() const { return (step == 0 || is_presorted) && !is_tallied; }
};

struct ChunkSizes {
  std::uint64_t record_count = 0;
  // An extent is a sequence of consecutive chunks that have the same step, so that its second read needs one seek.
  std::size_t chunks_per_extent = 1;
  // The fetched chunks that may be in memory at a time.
  std::size_t fetch_buffer_count = 1;
};

// The reads that this member still has to start, by disk and step. It does no I/O. Not thread-safe.
class ChunkQueue {
 public:
  // Queues the files that the member owns, except the presorted ones. `input` must outlive the queue.
  ChunkQueue(const InputLayout& input, std::size_t disk_count, const ChunkSizes& sizes);

  // Returns the earliest step of a disk's reads.
  std::optional<std::uint32_t> find_first_step(std::size_t disk_index) const;
  std::uint64_t get_queued_bytes(std::size_t disk_index, std::uint32_t last_step = UINT32_MAX) const;
  std::uint64_t get_first_read_bytes(std::size_t disk_index) const;
  std::uint64_t get_second_read_bytes() const;

  // Permutes the tail fractions of the first reads, except for the `leading_fraction` of the input that comes
  // first. Chunks that withhold much then alternate with those that withhold nothing, and the link has the same load
  // during the whole pass.
  void interleave_steps(double leading_fraction);

  // These return and remove the next read of the disk's earliest step. The disk must have one.
  const ChunkRead& peek(std::size_t disk_index) const { return queues_[disk_index].begin()->second.reads.front(); }
  ChunkRead take(std::size_t disk_index);
  void add(const ChunkRead& read);
  // Removes and returns the parts of the queued first reads that lie in `chunk`. Their other parts stay.
  std::vector<ChunkRead> take_first_reads(const Chunk& chunk);
  // Queues the presorted files that the member owns. `update` has the ranges. Skips the tallied chunks that have no key
  // in them.
  void add_presorted_files(const PresortedIndex& index, const pb::RoundUpdate& update);
  std::uint64_t get_skipped_record_count() const { return skipped_record_count_; }

  // The chunks of shares need no disk, and are all in step 0. peek_share() returns null if there is none.
  const ChunkRead* peek_share() const { return share_reads_.empty() ? nullptr : &share_reads_.front(); }
  void remove_share();
  std::uint64_t count_share_records() const;
  // Call it when the ranges arrive.
  void postpone_rebuild_sources();

 private:
  struct StepQueue {
    std::deque<ChunkRead> reads;
    std::uint64_t bytes = 0;
  };
  // By step. No entry is empty.
  using DiskQueue = std::map<std::uint32_t, StepQueue>;

  void add_file(std::size_t file_index);
  std::vector<Chunk> list_chunks(std::size_t file_index) const;
  void order_first_reads(std::size_t disk_index);
  void order_by_slices();

  const InputLayout& input_;
  const std::uint64_t chunk_record_count_;
  const std::size_t chunks_per_extent_;
  std::vector<DiskQueue> queues_;
  std::deque<ChunkRead> share_reads_;
  std::uint64_t skipped_record_count_ = 0;
};

}  // namespace pipesort::worker
