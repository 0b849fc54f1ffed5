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

// The bytes of each record that a sample reads. Unless that is the whole record, each piece has only one.
struct KeyWindow {
  // Leaves out the bytes around the key fields of a large record, unless `needs_whole_records`.
  explicit KeyWindow(const record::SortKeyFormat& record_format, bool needs_whole_records = false);

  std::size_t offset;
  // Encodes a window as the round's format encodes the record. Its record size is that of the window.
  record::SortKeyFormat format;
};

// Reads `pieces`, and passes the windows of each to `store_records`, one at a time and in any order.
// Those of a slow disk or a bad replica are fetched. Throws like PendingRead::wait().
void read_sample_pieces(Round& round, std::span<const SamplePiece> pieces, const KeyWindow& window,
                        storage::ReadMode mode, const std::stop_token& stop,
                        const std::function<void(const SamplePiece&, Bytes)>& store_records);

}  // namespace pipesort::worker
