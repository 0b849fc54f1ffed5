#pragma once

#include <optional>

#include "sort/runs/packed_block.h"

namespace pipesort::sort {

// Sorts the records of packed blocks by their prefixes, without reading their bodies unless prefixes tie. The records
// then go from their pages to the output in one copy; see journal/packed-blocks.md. Not thread-safe.
class PackedSorter {
 public:
  // The arguments must outlive the sorter. It keeps all its data in `buffer`, which needs 8-byte alignment and
  // kSliceBytesPerPackedRecord for each record. `tie_sorter` orders the records whose prefixes tie.
  PackedSorter(const RecordPacking& packing, MutableBytes buffer, RecordSorter& tie_sorter)
      : packing_(packing), buffer_(buffer), tie_sorter_(tie_sorter) {}

  // Returns the `record_count` records of `ranges` in order, one for each sort key, or nothing if so many prefixes tie
  // that sorting unpacked records is faster. The result is valid until the buffer is reused. Throws ProofError as
  // RecordSorter::sort() does.
  std::optional<PackedOrder> try_sort(std::span<const PackedRange> ranges, std::size_t record_count);

 private:
  std::optional<PackedOrder> resolve_ties(const PackedOrder& order, std::span<std::uint64_t> entries,
                                          std::span<std::uint64_t> scratch, MutableBytes free_bytes);

  const RecordPacking& packing_;
  const MutableBytes buffer_;
  RecordSorter& tie_sorter_;
  EntrySorter entry_sorter_;
  // Calls that return nothing at once, because an earlier one met many ties.
  std::size_t skipped_call_count_ = 0;
};

}  // namespace pipesort::sort
