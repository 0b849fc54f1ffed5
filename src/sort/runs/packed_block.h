#pragma once

#include <vector>

#include "sort/runs/block.h"
#include "sort/runs/record_sorter.h"

namespace pipesort::sort {

// The parts of a tagged record; see RecordPacking.
struct PackedRecord {
  const std::byte* body = nullptr;
  std::uint64_t prefix = 0;
  std::uint64_t ordinal = 0;
};

// How a packed block divides a tagged record. The prefix is the start of the sort key, and is stored as the gap to the
// previous record's prefix. The ordinal is stored relative to the block's lowest. Both take as many bits as the block's
// largest value needs. The other bytes are the body. See docs/run-format.md and journal/packed-blocks.md. Immutable.
struct RecordPacking {
  explicit RecordPacking(const record::SortKeyFormat& format);

  // `window` is the start of a sort key, as SortKeyFormat::load_window() returns it.
  std::uint64_t get_prefix(Uint128 window) const {
    return static_cast<std::uint64_t>(window >> (128 - 8 * prefix_size));
  }

  // Writes the tagged record to `destination`.
  void unpack(const PackedRecord& record, std::byte* destination) const;

  // Returns the mean record count of a full block of a run, if the run has `record_count` uniform keys in
  // `key_fraction` of the key space, and random ordinals below `ordinal_count`.
  double estimate_block_record_count(const PageLayout& layout, double record_count, double key_fraction,
                                     std::uint64_t ordinal_count) const;

  // False for formats that packing would not shrink noticeably. Only get_prefix() is then of use.
  bool is_enabled;
  record::KeyField field;
  std::size_t record_size;
  std::size_t prefix_size;
  std::size_t body_size;
};

// Reads the records of a packed block, whose page must outlive the view. Immutable.
class PackedBlockView {
 public:
  PackedBlockView(const RecordPacking& packing, const Block& block)
      : bodies_(block.get_payload()),
        bit_fields_(bodies_ + block.record_count * packing.body_size),
        first_prefix_(block.first_prefix),
        min_ordinal_(block.min_ordinal),
        gap_bit_count_(block.gap_bit_count),
        record_bit_count_(block.gap_bit_count + block.ordinal_bit_count) {}

  // Returns the position after the record at `position`.
  BlockPosition advance(BlockPosition position) const {
    return {position.index + 1, position.gap_sum + load_bits(position.index * record_bit_count_, gap_bit_count_)};
  }

  // Returns the prefix of the record before `position`.
  std::uint64_t get_previous_prefix(BlockPosition position) const { return first_prefix_ + position.gap_sum; }

  std::uint64_t get_ordinal(std::size_t index) const {
    return min_ordinal_ + load_bits(index * record_bit_count_ + gap_bit_count_, record_bit_count_ - gap_bit_count_);
  }

  const std::byte* get_body(const RecordPacking& packing, std::size_t index) const {
    return bodies_ + index * packing.body_size;
  }
  const std::byte* get_bit_fields(std::size_t index) const { return bit_fields_ + index * record_bit_count_ / 8; }

  // GCC deletes a call to a function that only prefetches, unless it has been inlined.
  [[gnu::always_inline]] void prefetch_bit_fields(std::size_t first_index, std::size_t end_index) const {
    const std::byte* end = get_bit_fields(end_index) + kCacheLineSize;
    for (const std::byte* line = get_bit_fields(first_index); line < end; line += kCacheLineSize)
      __builtin_prefetch(line);
  }

  // `prefix` must be that of the record at `index`.
  PackedRecord get_record(const RecordPacking& packing, std::size_t index, std::uint64_t prefix) const {
    return {get_body(packing, index), prefix, get_ordinal(index)};
  }

 private:
  // The load may extend into the page's trailer.
  std::uint64_t load_bits(std::size_t bit_offset, unsigned bit_count) const {
    std::uint64_t word = 0;
    std::memcpy(&word, bit_fields_ + bit_offset / 8, sizeof word);
    return (word >> bit_offset % 8) & ((std::uint64_t{1} << bit_count) - 1);
  }

  const std::byte* bodies_;
  const std::byte* bit_fields_;
  std::uint64_t first_prefix_;
  std::uint64_t min_ordinal_;
  unsigned gap_bit_count_;
  unsigned record_bit_count_;
};

// Consecutive records of a packed block.
struct PackedRange {
  PackedBlockView block;
  BlockPosition first;
  std::size_t record_count = 0;
};

// Writes the tagged records of all `ranges` to consecutive addresses at `destination`, and returns their end.
std::byte* unpack_ranges(const RecordPacking& packing, std::span<const PackedRange> ranges, std::byte* destination);

// Packed records in the order of `entries`, each of which has an index of `records` in the bits of `index_mask`.
struct PackedOrder {
  // Writes the records at [first_index, first_index + ordinals.size()) to consecutive addresses at `destination`,
  // and their ordinals to `ordinals`. The next few records are prefetched for the following call.
  void gather(std::size_t first_index, std::byte* destination, std::span<std::uint64_t> ordinals) const;

  const RecordPacking* packing = nullptr;
  const PackedRecord* records = nullptr;
  std::span<const std::uint64_t> entries;
  std::uint64_t index_mask = 0;
};

// Fills one packed block after another. Each holds at least the records of a raw block. Not thread-safe.
class PackedBlockWriter {
 public:
  PackedBlockWriter(const RecordPacking& packing, const PageLayout& layout) : packing_(packing), layout_(layout) {}

  // Adds as many of the ascending `records` as fit to the block in `payload`, and returns their number.
  std::size_t append(RecordPointers records, std::byte* payload);

  // Completes the block in `payload`, which must not be empty. The next append() begins another.
  BlockDescriptor finish(std::byte* payload);

 private:
  struct Entry {
    std::uint64_t prefix = 0;
    std::uint64_t ordinal = 0;
  };

  struct State {
    void add(const Entry& entry) {
      ++record_count;
      gap_bits |= entry.prefix - std::exchange(last_prefix, entry.prefix);
      min_ordinal = std::min(min_ordinal, entry.ordinal);
      max_ordinal = std::max(max_ordinal, entry.ordinal);
    }

    std::size_t record_count = 0;
    std::uint64_t first_prefix = 0;
    std::uint64_t last_prefix = 0;
    // The bitwise OR of all gaps.
    std::uint64_t gap_bits = 0;
    std::uint64_t min_ordinal = UINT64_MAX;
    std::uint64_t max_ordinal = 0;
  };

  std::size_t count_fitting_records(const State& state) const;
  void copy_records(RecordPointers records, std::size_t count, std::byte* payload);
  void shrink_to_fit(State state);

  const RecordPacking packing_;
  const PageLayout layout_;
  std::vector<Entry> entries_;
  State state_;
};

}  // namespace pipesort::sort
