#include "sort/runs/packed_block.h"

#include <array>
#include <bit>
#include <cmath>
#include <numbers>

#include "record/record_copy.h"

namespace pipesort::sort {
namespace {

// A bit field of this size lies within one unaligned 64-bit word.
constexpr std::size_t kMaxPrefixSize = 7;
// Longer records would shrink by less than 1%.
constexpr std::size_t kMaxPackedRecordSize = 512;
// They cover the latency of an access to DRAM.
constexpr std::size_t kPackPrefetchDistance = 32;
constexpr std::size_t kLookaheadBytes = 1536;

std::size_t get_suffix_size(const RecordPacking& packing) { return packing.body_size - packing.field.offset; }

std::uint64_t load_prefix(const RecordPacking& packing, const std::byte* record) {
  return packing.field.load_plain_word(record, 0) >> (64 - 8 * packing.prefix_size);
}

// Writes the record without its ordinal. `copy_suffix` copies the bytes that follow the prefix. Up to 6 bytes past the
// record are overwritten, if its prefix lies in its last 7 bytes.
template <typename Copier>
[[gnu::always_inline]] inline void store_record(const RecordPacking& packing, Copier copy_suffix,
                                                const PackedRecord& record, std::byte* destination) {
  const std::size_t offset = packing.field.offset;
  if (offset > 0) std::memcpy(destination, record.body, offset);
  const std::uint64_t word = __builtin_bswap64(record.prefix << (64 - 8 * packing.prefix_size)) ^
                             -static_cast<std::uint64_t>(packing.field.descending);
  std::memcpy(destination + offset, &word, sizeof word);
  copy_suffix(destination + offset + packing.prefix_size, record.body + offset);
}

// Walks through ranges, which must outlive it, ahead of their reader.
template <std::size_t kLineCount>
class BodyPrefetcher {
 public:
  BodyPrefetcher(const RecordPacking& packing, std::span<const PackedRange> ranges)
      : packing_(packing), ranges_(ranges) {}

  void prefetch_next_body() {
    if (remaining_count_ == 0) {
      if (ranges_.empty()) return;
      const PackedRange& range = ranges_.front();
      range.block.prefetch_bit_fields(range.first.index, range.first.index + range.record_count);
      body_ = range.block.get_body(packing_, range.first.index);
      remaining_count_ = range.record_count;
      __builtin_prefetch(body_ + remaining_count_ * packing_.body_size - 1);
      ranges_ = ranges_.subspan(1);
    }
    record::prefetch_lines<kLineCount>(body_);
    body_ += packing_.body_size;
    --remaining_count_;
  }

 private:
  const RecordPacking packing_;
  std::span<const PackedRange> ranges_;
  const std::byte* body_ = nullptr;
  std::size_t remaining_count_ = 0;
};

// Appends little-endian bit fields of at most 56 bits. It overwrites up to 8 bytes past their end.
class BitWriter {
 public:
  explicit BitWriter(std::byte* destination) : destination_(destination) {}

  void append(std::uint64_t value, unsigned bit_count) {
    word_ |= value << bit_count_;
    std::memcpy(destination_, &word_, sizeof word_);
    bit_count_ += bit_count;
    destination_ += bit_count_ / 8;
    word_ >>= bit_count_ / 8 * 8;
    bit_count_ %= 8;
  }

 private:
  std::byte* destination_;
  std::uint64_t word_ = 0;
  unsigned bit_count_ = 0;
};

}  // namespace

RecordPacking::RecordPacking(const record::SortKeyFormat& format)
    : field(format.get_fields().front()),
      record_size(format.get_record_size()),
      prefix_size(field.is_plain() ? std::min<std::size_t>(field.length, kMaxPrefixSize) : kMaxPrefixSize),
      body_size(subtract_saturating(record_size, prefix_size)) {
  // The prefix is loaded and stored as a 64-bit word. The bytes of a typed field do not follow from its encoding.
  is_enabled = field.is_plain() && record_size <= kMaxPackedRecordSize &&
               field.offset + sizeof(std::uint64_t) <= format.get_tagged_size();
}

double RecordPacking::estimate_block_record_count(const PageLayout& layout, double record_count, double key_fraction,
                                                  std::uint64_t ordinal_count) const {
  const auto raw_count = static_cast<double>(layout.records_per_page);
  if (!is_enabled) return raw_count;
  // The gaps are distributed exponentially. Rounding adds half a bit to the largest, and takes half a record.
  const double mean_gap = std::exp2(8.0 * static_cast<double>(prefix_size)) * key_fraction / record_count;
  const double gap_bit_count = std::max(1.0, std::log2(mean_gap * (std::log(raw_count) + std::numbers::egamma)) + 0.5);
  const double bit_count = static_cast<double>(8 * body_size + std::bit_width(ordinal_count)) + gap_bit_count;
  return std::clamp(8.0 * static_cast<double>(layout.get_payload_capacity()) / bit_count - 0.5, raw_count,
                    kMaxBlockExpansion * raw_count);
}

void RecordPacking::unpack(const PackedRecord& record, std::byte* destination) const {
  store_record(*this, record::GeneralRecordCopier{get_suffix_size(*this)}, record, destination);
  record::store_ordinal(destination + record_size, record.ordinal);
}

std::byte* unpack_ranges(const RecordPacking& packing, std::span<const PackedRange> ranges, std::byte* destination) {
  std::byte** const end = &destination;
  record::run_with_record_copier(get_suffix_size(packing), [=]<typename Copier>(Copier copy_suffix) {
    BodyPrefetcher<Copier::kLineCount> prefetcher(packing, ranges);
    for (std::size_t count = 0; count < kPackPrefetchDistance; ++count) prefetcher.prefetch_next_body();
    std::byte* next = destination;
    for (const PackedRange range : ranges) {
      for (BlockPosition position = range.first; position.index < range.first.index + range.record_count;) {
        prefetcher.prefetch_next_body();
        record::prefetch_lines<Copier::kLineCount, /*kIsForWriting=*/true>(next + kLookaheadBytes);
        const std::size_t index = position.index;
        position = range.block.advance(position);
        const PackedRecord record = range.block.get_record(packing, index, range.block.get_previous_prefix(position));
        store_record(packing, copy_suffix, record, next);
        record::store_ordinal(next + packing.record_size, record.ordinal);
        next += packing.record_size + record::kOrdinalSize;
      }
    }
    *end = next;
  });
  return destination;
}

void PackedOrder::gather(std::size_t first_index, std::byte* destination, std::span<std::uint64_t> ordinals) const {
  // The end of the last records' words would lie past the destination.
  const std::size_t excess_size =
      subtract_saturating(packing->field.offset + sizeof(std::uint64_t), packing->record_size);
  const std::size_t direct_count =
      subtract_saturating(ordinals.size(), divide_rounding_up(excess_size, packing->record_size));
  record::run_with_record_copier(get_suffix_size(*packing), [=, order = *this,
                                                             packing = *packing]<typename Copier>(Copier copy_suffix) {
    const auto get_record = [&](std::size_t index) {
      return &order.records[order.entries[std::min(first_index + index, order.entries.size() - 1)] & order.index_mask];
    };
    for (std::size_t index = 0; index < direct_count; ++index) {
      __builtin_prefetch(get_record(index + 2 * kPackPrefetchDistance));
      const std::byte* upcoming_body = get_record(index + kPackPrefetchDistance)->body;
      record::prefetch_lines<Copier::kLineCount>(upcoming_body);
      __builtin_prefetch(upcoming_body + packing.body_size - 1);
      std::byte* next = destination + index * packing.record_size;
      record::prefetch_lines<Copier::kLineCount, /*kIsForWriting=*/true>(next + kLookaheadBytes);
      const PackedRecord record = *get_record(index);
      store_record(packing, copy_suffix, record, next);
      ordinals[index] = record.ordinal;
    }
  });
  std::array<std::byte, kMaxPackedRecordSize + record::kOrdinalSize> tagged_record;
  for (std::size_t index = direct_count; index < ordinals.size(); ++index) {
    const PackedRecord& record = records[entries[first_index + index] & index_mask];
    packing->unpack(record, tagged_record.data());
    std::memcpy(destination + index * packing->record_size, tagged_record.data(), packing->record_size);
    ordinals[index] = record.ordinal;
  }
}

std::size_t PackedBlockWriter::append(RecordPointers records, std::byte* payload) {
  entries_.resize(kMaxBlockExpansion * layout_.records_per_page);
  const std::size_t initial_count = state_.record_count;
  if (initial_count == 0) state_.first_prefix = state_.last_prefix = load_prefix(packing_, records.front());
  // Records are copied as long as they would fit in the bit fields so far. Those that widen them may be given back.
  for (std::size_t fitting_count = 0;
       !records.empty() && state_.record_count < (fitting_count = count_fitting_records(state_));) {
    const std::size_t free_count = fitting_count - state_.record_count;
    const std::size_t count =
        std::min(records.size(), state_.record_count == 0 ? layout_.records_per_page : free_count);
    const State previous_state = state_;
    copy_records(records, count, payload);
    if (state_.record_count > count_fitting_records(state_)) {
      shrink_to_fit(previous_state);
      break;
    }
    records = records.subspan(count);
  }
  return state_.record_count - initial_count;
}

std::size_t PackedBlockWriter::count_fitting_records(const State& state) const {
  const std::size_t ordinal_bit_count =
      state.record_count > 0 ? std::bit_width(state.max_ordinal - state.min_ordinal) : 0;
  const std::size_t bit_count = 8 * packing_.body_size + std::bit_width(state.gap_bits | 1) + ordinal_bit_count;
  return std::min(8 * layout_.get_payload_capacity() / bit_count, entries_.size());
}

// Copies the bodies of the first `count` records, and prefetches the next few.
void PackedBlockWriter::copy_records(RecordPointers records, std::size_t count, std::byte* payload) {
  const std::span new_entries = std::span(entries_).subspan(state_.record_count, count);
  std::byte* bodies = payload + state_.record_count * packing_.body_size;
  record::run_with_record_copier(
      get_suffix_size(packing_), [=, packing = packing_]<typename Copier>(Copier copy_suffix) {
        const std::size_t offset = packing.field.offset;
        for (std::size_t index = 0; index < count; ++index) {
          const std::byte* upcoming_record = records[std::min(index + kPackPrefetchDistance, records.size() - 1)];
          record::prefetch_lines<Copier::kLineCount>(upcoming_record);
          __builtin_prefetch(upcoming_record + packing.record_size + record::kOrdinalSize - 1);
          std::byte* body = bodies + index * packing.body_size;
          // A store that misses the cache would block the stores behind it.
          record::prefetch_lines<Copier::kLineCount, /*kIsForWriting=*/true>(body + kLookaheadBytes);
          const std::byte* record = records[index];
          new_entries[index] = {load_prefix(packing, record), record::load_ordinal(record + packing.record_size)};
          if (offset > 0) std::memcpy(body, record, offset);
          copy_suffix(body + offset, record + offset + packing.prefix_size);
        }
      });
  State state = state_;
  for (const Entry& entry : new_entries) state.add(entry);
  state_ = state;
}

// Keeps the records of `state`, and as many of the later ones as fit.
void PackedBlockWriter::shrink_to_fit(State state) {
  do {
    state_ = state;
    state.add(entries_[state.record_count]);
  } while (state.record_count <= count_fitting_records(state));
}

BlockDescriptor PackedBlockWriter::finish(std::byte* payload) {
  const State state = std::exchange(state_, {});
  const auto gap_bit_count = static_cast<std::uint8_t>(std::bit_width(state.gap_bits));
  const auto ordinal_bit_count = static_cast<std::uint8_t>(std::bit_width(state.max_ordinal - state.min_ordinal));
  run_with_widest_vectors([=, entries = std::span(entries_).first(state.record_count),
                           bit_fields = payload + state.record_count * packing_.body_size] {
    BitWriter writer(bit_fields);
    std::uint64_t previous_prefix = state.first_prefix;
    for (const Entry entry : entries) {
      writer.append(entry.prefix - std::exchange(previous_prefix, entry.prefix), gap_bit_count);
      writer.append(entry.ordinal - state.min_ordinal, ordinal_bit_count);
    }
  });
  return {.first_prefix = state.first_prefix,
          .min_ordinal = state.min_ordinal,
          .record_count = static_cast<std::uint32_t>(state.record_count),
          .encoding = BlockEncoding::kPacked,
          .gap_bit_count = gap_bit_count,
          .ordinal_bit_count = ordinal_bit_count};
}

}  // namespace pipesort::sort
