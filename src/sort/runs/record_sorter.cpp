#include "sort/runs/record_sorter.h"

#include <bit>
#include <numeric>

#include "record/record_copy.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

constexpr int kWindowBitCount = 128;
constexpr int kMaxWordSkippedBitCount = 36;
// A byte of digits tells only ten values apart, so the rest of the word would leave many ties.
constexpr int kMaxTextSkippedBitCount = 20;
constexpr std::size_t kMaxComparisonSortCount = 4;
constexpr std::size_t kPrefixSampleCount = 16;
// Bounds the heap memory of the window loaders.
constexpr std::size_t kMaxWindowLoaderDepth = 128;
// In records. They cover the latency of a load from DRAM.
constexpr std::size_t kKeyPrefetchDistance = 48;
constexpr std::size_t kRecordPrefetchDistance = 32;
constexpr std::size_t kWriteLookaheadBytes = 1536;

}  // namespace

void RecordSorter::add(Bytes records) {
  const std::size_t tagged_size = format_.get_tagged_size();
  const std::size_t first_index = records_.size();
  records_.resize(first_index + records.size() / tagged_size);
  const std::span pointers = std::span(records_).subspan(first_index);
  for (std::size_t index = 0; index < pointers.size(); ++index) pointers[index] = records.data() + index * tagged_size;
}

std::span<const std::byte*> RecordSorter::sort() {
  index_mask_ = std::bit_ceil(records_.size() + 1) - 1;
  entries_.resize(records_.size());
  sorted_records_.resize(records_.size());
  std::iota(entries_.begin(), entries_.end(), 0);
  pending_groups_ = {{.entries = entries_}};
  while (!pending_groups_.empty()) {
    const Group group = pending_groups_.back();
    pending_groups_.pop_back();
    sort_group(group);
  }
  std::ranges::transform(
      entries_, sorted_records_.begin(),
      [records = records_.data(), mask = index_mask_](std::uint64_t entry) { return records[entry & mask]; });
  records_.clear();
  return sorted_records_;
}

const record::WindowLoader* RecordSorter::find_window_loader(std::size_t depth) {
  if (depth > kMaxWindowLoaderDepth || format_.has_direct_window(depth)) return nullptr;
  const auto [entry, is_new] = window_loaders_.try_emplace(depth);
  if (is_new) entry->second = record::WindowLoader::try_create(format_, depth);
  return entry->second ? &*entry->second : nullptr;
}

void RecordSorter::sort_group(const Group& group) {
  if (group.entries.size() <= kMaxComparisonSortCount) return sort_by_comparison(group.entries);
  if (const record::WindowLoader* loader = find_window_loader(group.depth))
    return sort_windows(group, std::cref(*loader));
  sort_windows(group, [this, depth = group.depth](const std::byte* record) {
    return format_.load_tagged_window(record, depth);
  });
}

template <typename LoadWindow>
void RecordSorter::sort_windows(const Group& group, const LoadWindow& load_window) {
  // One pass over the records suffices when the sample has found the common prefix.
  const int estimated_bit_count = std::min(estimate_common_bit_count(group, load_window), kWindowBitCount - 1);
  Encoding encoding = encode_entries(group, estimated_bit_count, load_window);
  const std::size_t next_depth = group.depth + sizeof(Uint128);
  const bool is_last_window = next_depth >= format_.get_sort_key_size();
  if (encoding.common_bit_count == kWindowBitCount) {
    if (is_last_window) return check_distinct(group.entries);
    const bool has_long_rest = next_depth + sizeof(Uint128) < format_.get_key_size();
    pending_groups_.push_back({group.entries, std::max(next_depth, has_long_rest ? find_common_key_size(group) : 0)});
    return;
  }
  if (encoding.common_bit_count != estimated_bit_count)
    encoding = encode_entries(group, encoding.common_bit_count, load_window);
  static_assert(sizeof(const std::byte*) == sizeof(std::uint64_t));
  entry_sorter_.sort(group.entries, std::as_writable_bytes(std::span(sorted_records_)));
  queue_ties({group.entries, group.depth + (is_last_window ? 0 : encoding.tie_bit_count / 8)});
}

void RecordSorter::sort_by_comparison(std::span<std::uint64_t> entries) {
  std::ranges::sort(entries, [&](std::uint64_t left, std::uint64_t right) {
    return format_.compare_tagged(get_record(left), get_record(right)) < 0;
  });
  check_distinct(entries);
}

void RecordSorter::check_distinct(std::span<const std::uint64_t> sorted_entries) const {
  const auto repeated = std::ranges::adjacent_find(sorted_entries, [this](std::uint64_t left, std::uint64_t right) {
    return format_.compare_tagged(get_record(left), get_record(right)) == 0;
  });
  if (repeated == sorted_entries.end()) return;
  throw ProofError("two records have the same key and ordinal={}",
                   record::load_ordinal(get_record(*repeated) + format_.get_record_size()));
}

template <typename LoadWindow>
int RecordSorter::estimate_common_bit_count(const Group& group, const LoadWindow& load_window) const {
  const Uint128 reference = load_window(get_record(group.entries.back()));
  const std::size_t stride = std::max<std::size_t>(group.entries.size() / kPrefixSampleCount, 2);
  Uint128 differing_bits = 0;
  for (std::size_t index = 0; index < group.entries.size(); index += stride) {
    differing_bits |= load_window(get_record(group.entries[index])) ^ reference;
  }
  return record::count_leading_zeros(differing_bits);
}

// Stores the window bits after `skipped_bit_count` in the entries.
template <typename LoadWindow>
RecordSorter::Encoding RecordSorter::encode_entries(const Group& group, int skipped_bit_count,
                                                    const LoadWindow& load_window) {
  const record::KeyField field = format_.get_fields().front();
  const std::size_t depth = group.depth;
  const bool may_be_text = field.get_plain_length() > depth + sizeof(std::uint64_t);
  const int max_skipped_bit_count = may_be_text ? kMaxTextSkippedBitCount : kMaxWordSkippedBitCount;
  if (depth + sizeof(std::uint64_t) > field.get_word_length() || skipped_bit_count > max_skipped_bit_count)
    return encode_windows(group.entries, skipped_bit_count, load_window);
  // The first 8 bytes of the window have enough distinguishing bits, and take a fraction of the instructions.
  return encode_windows(group.entries, skipped_bit_count,
                        [=](const std::byte* record) { return field.load_word(record, depth); });
}

template <typename LoadWindow>
RecordSorter::Encoding RecordSorter::encode_windows(std::span<std::uint64_t> entries, int skipped_bit_count,
                                                    LoadWindow load_window) {
  // Local copies, which the stores to the entries cannot alias.
  const RecordPointers records = records_;
  const std::uint64_t index_mask = index_mask_;
  const KeyPrefetcher prefetch_key(format_);
  const auto reference = load_window(get_record(entries.front()));
  constexpr int kLowBitCount = 8 * sizeof reference - 64;
  std::remove_const_t<decltype(reference)> differing_bits = 0;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (index + kKeyPrefetchDistance < entries.size())
      prefetch_key(records[entries[index + kKeyPrefetchDistance] & index_mask]);
    const std::uint64_t record_index = entries[index] & index_mask;
    const auto window = load_window(records[record_index]);
    differing_bits |= window ^ reference;
    entries[index] =
        (static_cast<std::uint64_t>(window << skipped_bit_count >> kLowBitCount) & ~index_mask) | record_index;
  }
  return {.common_bit_count = record::count_leading_zeros(Uint128{differing_bits} << (64 - kLowBitCount)),
          .tie_bit_count = std::min(skipped_bit_count + std::countl_zero(index_mask), 64 + kLowBitCount)};
}

std::size_t RecordSorter::find_common_key_size(const Group& group) const {
  const std::byte* reference = get_record(group.entries.front());
  std::size_t common_size = format_.get_key_size();
  for (const std::uint64_t entry : group.entries) {
    common_size = format_.find_common_key_size(reference, get_record(entry), common_size);
  }
  return common_size;
}

void RecordSorter::queue_ties(const Group& group) {
  const auto is_tie = [mask = index_mask_](std::uint64_t left, std::uint64_t right) { return (left ^ right) <= mask; };
  const auto end = group.entries.end();
  for (auto first = std::adjacent_find(group.entries.begin(), end, is_tie); first != end;) {
    const auto last = std::find_if_not(first, end, [&](std::uint64_t entry) { return is_tie(*first, entry); });
    pending_groups_.push_back({{first, last}, group.depth});
    first = std::adjacent_find(last, end, is_tie);
  }
}

void gather_records(RecordPointers records, std::size_t size, std::byte* destination, std::size_t max_count) {
  const std::size_t count = std::min(records.size(), max_count);
  record::run_with_record_copier(size, [=]<typename Copier>(Copier copy_record) {
    for (std::size_t index = 0; index < count; ++index) {
      const std::byte* upcoming_record = records[std::min(index + kRecordPrefetchDistance, records.size() - 1)];
      record::prefetch_lines<Copier::kLineCount>(upcoming_record);
      __builtin_prefetch(upcoming_record + size - 1);
      // A store that misses the cache would block the stores behind it.
      record::prefetch_lines<Copier::kLineCount, /*kIsForWriting=*/true>(destination + index * size +
                                                                         kWriteLookaheadBytes);
      copy_record(destination + index * size, records[index]);
    }
  });
}

}  // namespace pipesort::sort
