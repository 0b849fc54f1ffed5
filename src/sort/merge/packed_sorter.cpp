#include "sort/merge/packed_sorter.h"

#include <bit>

namespace pipesort::sort {
namespace {

constexpr std::size_t kMaxTiedFractionDivisor = 4;
// Ties come in long key ranges, such as that of a heavy key.
constexpr std::size_t kSkippedCallsAfterTies = 15;

// Removes an array from the start of `bytes`.
template <typename Element>
std::span<Element> take_array(MutableBytes& bytes, std::size_t count) {
  const std::span array(reinterpret_cast<Element*>(bytes.data()), count);
  bytes = bytes.subspan(array.size_bytes());
  return array;
}

// Fills `records`, and `entries` with the leading bits that tell their prefixes apart and with their indexes.
void encode_entries(const RecordPacking& packing, std::span<const PackedRange> ranges, std::span<PackedRecord> records,
                    std::span<std::uint64_t> entries, std::uint64_t index_mask) {
  run_with_widest_vectors([=] {
    constexpr std::size_t kRangePrefetchDistance = 4;
    std::uint64_t min_prefix = UINT64_MAX;
    std::uint64_t max_prefix = 0;
    std::size_t count = 0;
    for (std::size_t range_index = 0; range_index < ranges.size(); ++range_index) {
      const PackedRange& later = ranges[std::min(range_index + kRangePrefetchDistance, ranges.size() - 1)];
      later.block.prefetch_bit_fields(later.first.index, later.first.index + later.record_count);
      const PackedRange range = ranges[range_index];
      for (BlockPosition position = range.first; position.index < range.first.index + range.record_count; ++count) {
        const std::size_t index = position.index;
        position = range.block.advance(position);
        entries[count] = range.block.get_previous_prefix(position);
        records[count] = range.block.get_record(packing, index, range.block.get_previous_prefix(position));
      }
      min_prefix = std::min(min_prefix, entries[count - range.record_count]);
      max_prefix = std::max(max_prefix, entries[count - 1]);
    }
    const int shift = std::countl_zero((max_prefix - min_prefix) | 1);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      entries[index] = ((entries[index] - min_prefix) << shift & ~index_mask) | index;
    }
  });
}

}  // namespace

std::optional<PackedOrder> PackedSorter::try_sort(std::span<const PackedRange> ranges, std::size_t record_count) {
  if (skipped_call_count_ > 0) {
    --skipped_call_count_;
    return std::nullopt;
  }
  MutableBytes free_bytes = buffer_;
  const auto records = take_array<PackedRecord>(free_bytes, record_count);
  const auto entries = take_array<std::uint64_t>(free_bytes, record_count);
  const auto scratch = take_array<std::uint64_t>(free_bytes, record_count);
  const PackedOrder order{&packing_, records.data(), entries, std::bit_ceil(record_count) - 1};
  encode_entries(packing_, ranges, records, entries, order.index_mask);
  entry_sorter_.sort(entries, std::as_writable_bytes(scratch));
  const auto is_tie = [mask = order.index_mask](std::uint64_t left, std::uint64_t right) {
    return (left ^ right) <= mask;
  };
  return std::ranges::adjacent_find(entries, is_tie) == entries.end()
             ? order
             : resolve_ties(order, entries, scratch, free_bytes);
}

// Takes the tied entries out of `entries`, sorts their unpacked records, and merges them back.
std::optional<PackedOrder> PackedSorter::resolve_ties(const PackedOrder& order, std::span<std::uint64_t> entries,
                                                      std::span<std::uint64_t> scratch, MutableBytes free_bytes) {
  const std::uint64_t mask = order.index_mask;
  std::size_t untied_count = 0;
  std::size_t tied_count = 0;
  bool ties_with_previous = false;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const bool ties_with_next = index + 1 < entries.size() && (entries[index] ^ entries[index + 1]) <= mask;
    const bool is_tied = std::exchange(ties_with_previous, ties_with_next) || ties_with_next;
    (is_tied ? scratch[tied_count++] : entries[untied_count++]) = entries[index];
  }
  const std::size_t tagged_size = packing_.record_size + record::kOrdinalSize;
  if (tied_count > entries.size() / kMaxTiedFractionDivisor || tied_count * tagged_size > free_bytes.size()) {
    skipped_call_count_ = kSkippedCallsAfterTies;
    return std::nullopt;
  }
  for (std::size_t index = 0; index < tied_count; ++index)
    __builtin_prefetch(order.records[scratch[index] & mask].body);
  for (std::size_t index = 0; index < tied_count; ++index) {
    packing_.unpack(order.records[scratch[index] & mask], &free_bytes[index * tagged_size]);
  }
  tie_sorter_.add(free_bytes.first(tied_count * tagged_size));
  const RecordPointers tied_records = tie_sorter_.sort();
  for (std::size_t remaining_count = tied_records.size(); remaining_count > 0; --remaining_count) {
    const std::uint64_t entry = scratch[(tied_records[remaining_count - 1] - free_bytes.data()) / tagged_size];
    for (; untied_count > 0 && entries[untied_count - 1] > entry; --untied_count) {
      entries[untied_count - 1 + remaining_count] = entries[untied_count - 1];
    }
    entries[untied_count - 1 + remaining_count] = entry;
  }
  return order;
}

}  // namespace pipesort::sort
