#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "storage/parity/codec.h"
#include "storage/parity/sources.h"
#include "storage/peer_protocol.h"
#include "util/clock.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::storage {

// Returns the capacity that each buffer needs for rebuilding or checking `size` bytes at any offset.
constexpr std::size_t get_rebuild_capacity(std::size_t size) {
  return get_read_capacity(get_parity_size(size + kCellSize));
}

// A reader that rebuilds divides its memory into this many buffers: one for each column of a row.
inline constexpr std::size_t kRebuildBufferCount = kMaxColumnCount;
// The caller holds one buffer, the next piece one, and a column that is added to it one.
inline constexpr std::size_t kMinRebuildBufferCount = 3;

// The most bytes whose parity cells fit in one request.
inline constexpr std::size_t kMaxRebuildSize = (kMaxTransferSize / kParityCellSize - 1) * kCellSize;

// Returns the memory with which a reader has one request for each column of a row.
constexpr std::size_t get_useful_rebuild_bytes(std::size_t unit_size) {
  return kRebuildBufferCount * get_rebuild_capacity(std::min(unit_size, kMaxRebuildSize));
}

// A pending reconstruction of bytes of one unit from the other columns of its row. Columns are added to the result as
// they arrive, so any number of buffers suffices. Destruction cancels it. Not thread-safe.
class PieceRebuild {
 public:
  // `sources` must outlive the object. `piece` is not empty, and has at most kMaxRebuildSize bytes.
  PieceRebuild(ParitySources& sources, const FileRange& piece, Buffer output);

  // Starts reads while `pool` has free buffers. Returns whether all have been started.
  bool start_reads(BufferPool& pool);
  // Starts one more read in a buffer from elsewhere. start_reads() must have returned false.
  void start_next_read(Buffer buffer);
  bool has_pending_read() const { return !reads_.empty(); }

  // Waits for the oldest read, if any. Returns false if that exceeds `timeout`, or a multiple of the piece's age.
  // Unless more reads are pending than parity could replace, this piece then treats its replica as suspect, and starts
  // over with the cheapest columns. Throws CancelledError.
  bool wait_or_replace_column(Seconds timeout, const std::stop_token& stop);

  // Waits for one read. Returns an empty buffer until the piece is complete, and then `output` with the piece at its
  // start. A column whose connection fails, or whose disk is stalled, is read once more if no other can replace it. A
  // column that fails, or parity that does not give the cells' checksums, is replaced by another. The last resort is
  // the piece's own replica, which may be damaged elsewhere. Throws UnavailableError if none is left, and
  // CancelledError.
  Buffer advance(BufferPool& pool, const std::stop_token& stop);

 private:
  struct Source {
    std::uint32_t column_index = 0;
    FileRange range;
    // Null if the column is an erasure or all zeros.
    const pb::Replica* replica = nullptr;
    // Ascending: a sound replica (0), a skipped one, a suspect one, a disconnected one, an erasure.
    int cost = 0;
    std::uint8_t coefficient = 0;
  };

  // As many columns of one row as it has data columns.
  struct Plan {
    UnitPosition position;
    // Bit p is set if parity file p is a source. Zero if the only source is the piece's own replica.
    unsigned parity_mask = 0;
    std::vector<Source> sources;
    int cost = 0;
  };

  Source make_source(const UnitPosition& position, int column_index) const;
  std::optional<Plan> make_plan(const UnitPosition& position, unsigned parity_mask) const;
  // Starts over with the cheapest plan that has not failed, if there is one.
  void choose_plan();
  void choose_own_replica();
  void add_source(const Source& source, Bytes bytes);
  bool matches_checksums() const;

  ParitySources& sources_;
  const FileRange piece_;
  const Stopwatch stopwatch_;
  Buffer output_;
  std::vector<UnitPosition> positions_;
  // The whole cells around the piece, relative to its unit.
  std::uint64_t offset_ = 0;
  std::size_t size_ = 0;

  std::set<const pb::Replica*> failed_replicas_;
  // Only this piece avoids them. Most are healthy, and later pieces would otherwise prefer a slow disk for ever.
  std::set<const pb::Replica*> late_replicas_;
  // Those whose connection has failed once.
  std::set<const pb::Replica*> disconnected_replicas_;
  // Those whose urgent read has failed, while the piece's own file has no replica to fall back on.
  std::set<const pb::Replica*> stalled_replicas_;
  std::set<std::pair<const pb::ParityGroup*, unsigned>> failed_parity_masks_;
  std::string last_failure_ = "too many of its columns have no replica on a live worker";

  std::optional<Plan> plan_;
  // Of the plan's sources, from which those that are all zeros have been removed.
  std::size_t added_count_ = 0;
  std::deque<std::unique_ptr<PieceRead>> reads_;
  std::vector<std::uint32_t> expected_crcs_;
};

}  // namespace pipesort::storage
