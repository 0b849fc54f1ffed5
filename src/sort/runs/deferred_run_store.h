#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "io/disk_set.h"
#include "proto/sort_round.pb.h"
#include "sort/runs/record_sorter.h"
#include "sort/runs/scratch_files.h"
#include "util/buffer_pool.h"

namespace pipesort::sort {

// Sorted runs that wait in anonymous files for the merge of another node. A run is a sequence of pieces, each of which
// is written and read by one request. The disk space is held until destruction, because punching a hole stalls the
// reads of a file.
class DeferredRunStore {
 public:
  // `format` and `disks` must outlive the store. A piece has at most `piece_bytes`, which is at least one tagged
  // record. Waits until `arena` has room for `buffer_count` pieces.
  DeferredRunStore(const record::SortKeyFormat& format, io::DiskSet& disks, std::shared_ptr<MemoryArena> arena,
                   std::size_t piece_bytes, std::size_t buffer_count, const std::stop_token& stop);

  // Submits the writes of `records`, which must ascend. Throws IoError, also for an earlier run, and CancelledError.
  pb::DeferredRun write_run(RecordPointers records, const std::stop_token& stop);

  // Waits for all writes. Throws like write_run(). Only one thread may call these two.
  void finish_writes(const std::stop_token& stop) { wait_for_writes(/*max_pending_count=*/0, stop); }

  // Returns the tagged records of a piece whose write has been waited for. Throws CorruptionError, IoError and
  // CancelledError. Thread-safe.
  Buffer read_piece(std::uint64_t piece_index, const std::stop_token& stop);

 private:
  struct Piece {
    std::shared_ptr<io::File> file;
    std::size_t disk_index = 0;
    std::uint64_t offset = 0;
    std::size_t size = 0;
    std::uint32_t crc = 0;
  };

  void write_piece(RecordPointers records, const std::stop_token& stop);
  void wait_for_writes(std::size_t max_pending_count, const std::stop_token& stop);
  Piece get_piece(std::uint64_t piece_index) const;

  const std::size_t tagged_size_;
  const std::size_t piece_record_count_;
  io::DiskSet& disks_;
  const std::shared_ptr<BufferPool> pool_;
  ScratchFiles files_;
  std::deque<io::DiskFuture> pending_writes_;
  std::size_t run_count_ = 0;
  mutable std::mutex pieces_mutex_;
  std::vector<Piece> pieces_;
};

}  // namespace pipesort::sort
