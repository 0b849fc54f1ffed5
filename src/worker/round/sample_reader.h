#pragma once

#include <functional>
#include <span>

#include "worker/round/round.h"

namespace pipesort::worker {

// A part of a sample block, and where its keys go.
struct SamplePiece {
  Chunk chunk;
  std::size_t key_index = 0;
};

// Reads `pieces` into buffers of `buffer_size` bytes, and passes each to `store_records`, one at a time and in any
// order. Those of a slow disk or a bad replica are fetched. Throws like PendingRead::wait().
void read_sample_pieces(Round& round, std::span<const SamplePiece> pieces, std::size_t buffer_size,
                        storage::ReadMode mode, const std::stop_token& stop,
                        const std::function<void(const SamplePiece&, Bytes)>& store_records);

}  // namespace pipesort::worker
