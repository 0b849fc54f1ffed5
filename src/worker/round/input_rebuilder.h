#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "plan/pipeline_settings.h"
#include "storage/frame_fetcher.h"
#include "storage/parity/sources.h"
#include "util/concurrency/buffer_pool.h"
#include "worker/round/input_layout.h"

namespace pipesort::worker {

// Rebuilds input from parity: this member's shares of the files that no member can scan, and the pieces that other
// members request. Thread-safe.
class InputRebuilder {
 public:
  // Waits until the arena of `context` has space for the buffers, and borrows more where it can. `input` must outlive
  // the object.
  InputRebuilder(const storage::StorageContext& context, const InputLayout& input,
                 const plan::RebuildSettings& settings, const std::atomic<bool>& may_borrow,
                 const std::stop_token& stop);

  // The chunk of a share is rebuilt when the caller waits for it. That throws UnavailableError if too many columns are
  // lost. `buffer` needs space for the records.
  storage::PendingRead read(const Chunk& chunk, Buffer buffer, storage::ReadMode mode,
                            storage::SlowDisks slow_disks) const;

  // Throws UnavailableError, InvalidInputError or CorruptionError for a bad request, and CancelledError.
  Buffer rebuild_requested_piece(const pb::RebuildRequest& request, const storage::SlowDisks& slow_disks,
                                 const std::stop_token& stop) const;

  // Divides bytes of an input file with parity into pieces that each lie in one unit, and fit the buffers.
  std::vector<storage::StoredRange> list_pieces(std::size_t file_index, storage::StoredRange range) const;

 private:
  std::shared_ptr<storage::ParitySources> find_sources(const pb::InputFile& share) const;
  void rebuild_chunk(const Chunk& chunk, const storage::SlowDisks& slow_disks, MutableBytes records,
                     const std::stop_token& stop) const;
  Buffer rebuild_piece(storage::ParitySources& sources, const storage::FileRange& piece,
                       const std::stop_token& stop) const;

  const storage::StorageContext context_;
  const InputLayout& input_;
  // See Round::has_run_store.
  const std::atomic<bool>& may_borrow_;
  const std::size_t max_piece_bytes_;
  // Separate pools, so that a piece that has its output never waits for one that has none.
  const std::shared_ptr<BufferPool> output_pool_;
  const std::shared_ptr<BufferPool> column_pool_;
  mutable storage::FrameFetcher frames_;
  // By input index.
  std::map<std::uint32_t, std::shared_ptr<storage::ParitySources>> sources_;
};

}  // namespace pipesort::worker
