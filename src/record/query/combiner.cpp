#include "record/query/combiner.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <utility>

#include "util/concurrency/memory_arena.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kFlushBatchBytes = 32 * kKiB;
constexpr std::size_t kTablePrefetchDistance = 12;
constexpr std::size_t kMaxCombinerCapacity = std::size_t{1} << 30;

// The vector loads of memcmp() reach into the next entry, whose cache line has not been prefetched.
bool are_keys_equal(const std::byte* left, const std::byte* right, std::size_t length) {
  constexpr std::size_t kWordSize = sizeof(std::uint64_t);
  if (length < kWordSize) return std::equal(left, left + length, right, std::equal_to());
  for (std::size_t offset = 0; offset < length; offset += kWordSize) {
    const std::size_t start = std::min(offset, length - kWordSize);
    if (std::memcmp(left + start, right + start, kWordSize) != 0) return false;
  }
  return true;
}

}  // namespace

Combiner::Combiner(const Aggregation& aggregation, std::size_t memory_bytes)
    : aggregation_(aggregation),
      limb_count_(aggregation.get_limb_count()),
      key_length_(aggregation.get_key_length()),
      entry_limb_count_(count_entry_limbs(aggregation)),
      capacity_(get_capacity(aggregation, memory_bytes)) {
  entries_.reserve(capacity_ * entry_limb_count_);
  // With small pages, most accesses to a large table miss the TLB.
  const MutableBytes pages =
      get_whole_pages(std::as_writable_bytes(std::span(entries_.data(), entries_.capacity())), 2 * kMiB);
  madvise(pages.data(), pages.size(), MADV_HUGEPAGE);
}

std::size_t Combiner::count_entry_limbs(const Aggregation& aggregation) {
  return aggregation.get_limb_count() + divide_rounding_up(kOrdinalSize + aggregation.get_key_length(), sizeof(Limb));
}

// While the slots double, the old ones take half as much again.
std::size_t Combiner::get_capacity(const Aggregation& aggregation, std::size_t memory_bytes) {
  const std::size_t entry_bytes = count_entry_limbs(aggregation) * sizeof(Limb);
  std::size_t capacity = 1;
  for (std::size_t max_count = 1; max_count <= kMaxCombinerCapacity; max_count *= 2) {
    const std::size_t free_bytes = subtract_saturating(memory_bytes, 3 * max_count * sizeof(Slot));
    capacity = std::max(capacity, std::min(max_count, free_bytes / entry_bytes));
  }
  return capacity;
}

// A large table exceeds the CPU's caches. The CPU would drop most of a burst of prefetches, so each record has its own.
[[gnu::always_inline]] inline void Combiner::prefetch_table(std::size_t record_index) {
  const auto get_slot = [&](std::size_t distance) {
    return &slots_[hashes_[std::min(record_index + distance, hashes_.size() - 1)] & (slots_.size() - 1)];
  };
  __builtin_prefetch(get_slot(2 * kTablePrefetchDistance));
  const Limb* const entry = get_entry(std::max(1U, get_slot(kTablePrefetchDistance)->entry_number));
  __builtin_prefetch(entry);
  __builtin_prefetch(entry + entry_limb_count_ - 1);
}
Tally Combiner::add_records(Bytes records, std::span<const std::uint64_t> ordinals, const TaggedRecordSink& sink) {
  if (ordinals.empty()) return {};
  const std::size_t record_size = records.size() / ordinals.size();
  keys_.resize(ordinals.size() * key_length_);
  hashes_.resize(ordinals.size());
  for (std::size_t index = 0; index < ordinals.size(); ++index) {
    aggregation_.copy_key(&records[index * record_size], &keys_[index * key_length_]);
  }
  for (std::size_t index = 0; index < ordinals.size(); ++index) {
    hashes_[index] = aggregation_.hash_key(&keys_[index * key_length_]);
  }
  Tally tally;
  std::array<Limb, Aggregation::kMaxLimbCount> values;
  for (std::size_t index = 0; index < ordinals.size(); ++index) {
    prefetch_table(index);
    aggregation_.read_input_values(&records[index * record_size], ordinals[index], values.data());
    tally.checksum += aggregation_.compute_weight(hashes_[index], values.data());
    tally.ordinal_hash += hashes_[index];
    if (entry_count_ == capacity_) flush(sink);
    add_values(&keys_[index * key_length_], hashes_[index], ordinals[index], values.data());
  }
  return tally;
}

Combiner::Slot& Combiner::find_slot(const std::byte* key, std::uint32_t hash) {
  for (std::size_t index = hash;; ++index) {
    Slot& slot = slots_[index & (slots_.size() - 1)];
    if (slot.entry_number == 0) return slot;
    const auto* tag = reinterpret_cast<const std::byte*>(get_entry(slot.entry_number) + limb_count_);
    if (slot.hash == hash && are_keys_equal(tag + kOrdinalSize, key, key_length_)) return slot;
  }
}

void Combiner::add_values(const std::byte* key, std::uint32_t hash, std::uint64_t ordinal, const Limb* values) {
  Slot& slot = find_slot(key, hash);
  const bool is_new = slot.entry_number == 0;
  if (is_new) {
    slot = {hash, static_cast<std::uint32_t>(++entry_count_)};
    entries_.resize(entry_count_ * entry_limb_count_);
  }
  Limb* const sums = get_entry(slot.entry_number);
  for (std::size_t index = 0; index < limb_count_; ++index) sums[index] += values[index];
  auto* const tag = reinterpret_cast<std::byte*>(sums + limb_count_);
  if (is_new || ordinal < load_ordinal(tag)) store_ordinal(tag, ordinal);
  if (!is_new) return;
  std::memcpy(tag + kOrdinalSize, key, key_length_);
  if (2 * entry_count_ > slots_.size()) double_slots();
}

void Combiner::double_slots() {
  for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
    if (slot.entry_number == 0) continue;
    std::size_t index = slot.hash & (slots_.size() - 1);
    while (slots_[index].entry_number != 0) index = (index + 1) & (slots_.size() - 1);
    slots_[index] = slot;
  }
}

void Combiner::flush(const TaggedRecordSink& sink) {
  if (entry_count_ == 0) return;
  const std::size_t record_size = aggregation_.get_output_schema().record_size();
  const std::size_t tagged_size = record_size + kOrdinalSize;
  totals_.resize(round_up(kFlushBatchBytes, tagged_size));
  std::size_t size = 0;
  for (std::uint32_t number = 1; number <= entry_count_; ++number) {
    const Limb* const sums = get_entry(number);
    const auto* const tag = reinterpret_cast<const std::byte*>(sums + limb_count_);
    std::memcpy(&totals_[size], tag + kOrdinalSize, key_length_);
    aggregation_.write_partial_values(sums, &totals_[size]);
    std::memcpy(&totals_[size + record_size], tag, kOrdinalSize);
    size += tagged_size;
    if (size == totals_.size() || number == entry_count_) sink(Bytes(totals_).first(std::exchange(size, 0)));
  }
  // The slots shrink with the use, so that the flush of a few keys stays cheap.
  slots_.assign(std::bit_ceil(2 * entry_count_), {});
  entry_count_ = 0;
  entries_.clear();
}

}  // namespace pipesort::record
