#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "plan/pipeline_settings.h"
#include "storage/parity/sources.h"
#include "util/buffer_pool.h"
#include "worker/round/input_layout.h"

namespace pipesort::worker {

// Reads this member's shares of the input files that no member can scan. Thread-safe.
class InputRebuilder {
 public:
  // Waits until the arena of `context` has room for the buffers. It borrows more while `may_borrow` is true. That
  // flag and `input` must outlive the object.
  InputRebuilder(const storage::StorageContext& context, const InputLayout& input,
                 const plan::RebuildSettings& settings, const std::atomic<bool>& may_borrow,
                 const std::stop_token& stop);

  // The chunk is rebuilt when the caller waits for it. That throws UnavailableError if too many columns are lost.
  // `buffer` needs room for the records.
  storage::PendingRead read(const Chunk& chunk, Buffer buffer) const;

 private:
  std::shared_ptr<storage::ParitySources> find_sources(const pb::InputFile& share) const;
  void rebuild_chunk(const Chunk& chunk, MutableBytes records, const std::stop_token& stop) const;
  Buffer rebuild_piece(storage::ParitySources& sources, const storage::FileRange& piece,
                       const std::stop_token& stop) const;

  const storage::StorageContext context_;
  const InputLayout& input_;
  const std::atomic<bool>& may_borrow_;
  const std::size_t max_piece_bytes_;
  // Separate pools, so that a piece that has its output never waits for one that has none.
  const std::shared_ptr<BufferPool> output_pool_;
  const std::shared_ptr<BufferPool> column_pool_;
  // By input index.
  std::map<std::uint32_t, std::shared_ptr<storage::ParitySources>> sources_;
};

}  // namespace pipesort::worker
