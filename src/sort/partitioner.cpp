#include "sort/partitioner.h"

#include <array>
#include <bit>

#include "util/error.h"

namespace pipesort {
namespace {

// Searches that run side by side, so that their loads overlap.
constexpr std::size_t kLaneCount = 8;
// Records are tallied, classified and copied in groups that stay in the L1 or L2 cache.
constexpr std::size_t kMaxGroupRecordCount = 256;
constexpr std::size_t kGroupBytes = 32 * kKiB;
constexpr std::size_t kPageLookaheadBytes = 256;

Uint128 load_bound_window(const std::string& bound, std::size_t start) {
  std::array<char, sizeof(Uint128)> window{};
  bound.copy(window.data(), window.size(), start);
  return SortKeyFormat::load_big_endian(reinterpret_cast<const std::byte*>(window.data()));
}

// Returns, for each key, the number of `bounds` that do not exceed it. bounds.size() is a power of two minus one.
template <typename Key>
[[gnu::always_inline]] inline std::array<std::size_t, kLaneCount> find_buckets(
    const std::vector<Key>& bounds, const std::array<Key, kLaneCount>& keys) {
  std::array<std::size_t, kLaneCount> buckets{};
  for (std::size_t step = (bounds.size() + 1) / 2; step > 0; step /= 2) {
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      buckets[lane] += step & -static_cast<std::size_t>(keys[lane] >= bounds[buckets[lane] + step - 1]);
    }
  }
  return buckets;
}

}  // namespace

RangeTable::RangeTable(SortKeyFormat format, const KeyRangeMessages& ranges)
    : format_(std::move(format)), range_count_(ranges.size()), bucket_range_indexes_{kNoRange} {
  for (std::uint32_t index = 0; index < range_count_; ++index) {
    const pb::KeyRange& range = ranges[static_cast<int>(index)];
    if (is_empty_range(range)) continue;
    const std::string previous_upper = bounds_.empty() ? "" : bounds_.back();
    if (bucket_range_indexes_.back() != kNoRange || range.lower() < previous_upper ||
        (!range.upper().empty() && range.upper() < range.lower())) {
      throw CorruptionError("key range with index={} is out of order", index);
    }
    if (range.lower() != previous_upper) bounds_.push_back(range.lower());
    bucket_range_indexes_.resize(bounds_.size() + 1, kNoRange);
    bucket_range_indexes_.back() = index;
    if (range.upper().empty()) continue;
    bounds_.push_back(range.upper());
    bucket_range_indexes_.push_back(kNoRange);
  }
  if (!bounds_.empty() && format_.get_sort_key_size() > sizeof(Uint128)) {
    shared_prefix_.assign(bounds_.front().begin(), std::ranges::mismatch(bounds_.front(), bounds_.back()).in1);
  }
  for (const std::string& bound : bounds_) {
    windows_.push_back(load_bound_window(bound, shared_prefix_.size()));
    max_bound_size_ = std::max(max_bound_size_, bound.size());
  }
  if (is_window_exact() && format_.get_fields().front().length >= sizeof(std::uint64_t)) {
    for (const Uint128 window : windows_) words_.push_back(static_cast<std::uint64_t>(window >> 64));
    if (std::ranges::adjacent_find(words_) != words_.end()) words_.clear();
  }
  const std::size_t padded_count = std::bit_ceil(bounds_.size() + 1) - 1;
  windows_.resize(padded_count, ~Uint128{0});
  if (!words_.empty()) words_.resize(padded_count, ~std::uint64_t{0});
}

void RangeTable::find_ranges(const std::byte* records, std::uint64_t first_ordinal,
                             std::span<std::uint32_t> range_indexes) const {
  if (!words_.empty()) return find_ranges_by_word(records, first_ordinal, range_indexes);
  const std::size_t record_size = format_.get_record_size();
  const bool is_exact = is_window_exact();
  std::string scratch;
  for (std::size_t first = 0; first < range_indexes.size(); first += kLaneCount) {
    const std::size_t count = std::min(kLaneCount, range_indexes.size() - first);
    std::array<Uint128, kLaneCount> keys{};
    for (std::size_t lane = 0; lane < count; ++lane) {
      keys[lane] = format_.load_window(records + (first + lane) * record_size, first_ordinal + first + lane,
                                       shared_prefix_.size());
    }
    const std::array buckets = find_buckets(windows_, keys);
    for (std::size_t lane = 0; lane < count; ++lane) {
      std::size_t bucket = std::min(buckets[lane], bounds_.size());
      if (!is_exact) {
        bucket = find_long_key_bucket(records + (first + lane) * record_size, first_ordinal + first + lane, bucket,
                                      keys[lane], scratch);
      }
      range_indexes[first + lane] = bucket_range_indexes_[bucket];
    }
  }
}

bool RangeTable::is_window_exact() const { return shared_prefix_.empty() && max_bound_size_ <= sizeof(Uint128); }

void RangeTable::find_ranges_by_word(const std::byte* records, std::uint64_t first_ordinal,
                                     std::span<std::uint32_t> range_indexes) const {
  const std::size_t record_size = format_.get_record_size();
  const KeyField field = format_.get_fields().front();
  const std::size_t bound_count = bounds_.size();
  for (std::size_t first = 0; first < range_indexes.size(); first += kLaneCount) {
    const std::size_t count = std::min(kLaneCount, range_indexes.size() - first);
    std::array<std::uint64_t, kLaneCount> keys;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      keys[lane] = field.load_word(records + (first + std::min(lane, count - 1)) * record_size, 0);
    }
    const std::array buckets = find_buckets(words_, keys);
    for (std::size_t lane = 0; lane < count; ++lane) {
      std::size_t bucket = std::min(buckets[lane], bound_count);
      // In bucket 0, the key is less than words_[0].
      const std::size_t bound_index = std::max<std::size_t>(bucket, 1) - 1;
      if (keys[lane] == words_[bound_index]) [[unlikely]] {
        const std::size_t index = first + lane;
        bucket -= format_.load_window(records + index * record_size, first_ordinal + index) < windows_[bound_index];
      }
      range_indexes[first + lane] = bucket_range_indexes_[bucket];
    }
  }
}

// Corrects `window_bucket` if the sort key lacks the shared prefix, or its window equals that of a bound.
std::size_t RangeTable::find_long_key_bucket(const std::byte* record, std::uint64_t ordinal, std::size_t window_bucket,
                                             Uint128 window, std::string& scratch) const {
  const bool is_tied = window_bucket > 0 && windows_[window_bucket - 1] == window;
  scratch.resize(is_tied ? max_bound_size_ : shared_prefix_.size());
  if (scratch.empty()) return window_bucket;
  format_.encode(record, ordinal, 0, std::as_writable_bytes(std::span(scratch)));
  if (is_tied) return std::ranges::upper_bound(bounds_, scratch) - bounds_.begin();
  const int order = scratch.compare(shared_prefix_);
  if (order == 0) return window_bucket;
  return order < 0 ? 0 : bounds_.size();
}

Partitioner::Partitioner(const RangeTable& table, AcquirePage acquire_page, SendPage send_page)
    : table_(table),
      acquire_page_(std::move(acquire_page)),
      send_page_(std::move(send_page)),
      cursors_(table.get_range_count()),
      pages_(table.get_range_count()) {}

void Partitioner::add_records(Bytes records, std::uint64_t first_ordinal) {
  const std::size_t record_size = table_.get_format().get_record_size();
  const std::size_t group_bytes =
      std::clamp<std::size_t>(kGroupBytes / record_size, 1, kMaxGroupRecordCount) * record_size;
  std::array<std::uint32_t, kMaxGroupRecordCount> storage{};
  while (!records.empty()) {
    const Bytes group = records.first(std::min(group_bytes, records.size()));
    const std::span range_indexes = std::span(storage).first(group.size() / record_size);
    tally_.add_consecutive(group, record_size, first_ordinal);
    table_.find_ranges(group.data(), first_ordinal, range_indexes);
    if (constexpr std::integral_constant<std::size_t, 100> kCommonSize; record_size == kCommonSize) {
      scatter(group.data(), kCommonSize, first_ordinal, range_indexes);
    } else {
      scatter(group.data(), record_size, first_ordinal, range_indexes);
    }
    first_ordinal += range_indexes.size();
    records = records.subspan(group.size());
  }
}

void Partitioner::flush() {
  for (std::uint32_t index = 0; index < pages_.size(); ++index) {
    if (pages_[index]) close_page(index);
  }
}

template <typename Size>
void Partitioner::scatter(const std::byte* record, Size record_size, std::uint64_t ordinal,
                          std::span<const std::uint32_t> range_indexes) {
  for (const std::uint32_t range_index : range_indexes) {
    if (range_index != RangeTable::kNoRange) {
      Cursor& cursor = cursors_[range_index];
      if (cursor.next == nullptr) open_page(range_index);
      std::byte* const destination = cursor.next;
      // The page was last read by another thread, and the CPU does not prefetch for this many streams.
      __builtin_prefetch(destination + kPageLookaheadBytes, /*rw=*/1);
      __builtin_prefetch(destination + kPageLookaheadBytes + kCacheLineSize, /*rw=*/1);
      std::memcpy(destination, record, record_size);
      store_ordinal(destination + record_size, ordinal);
      cursor.next = destination + record_size + kOrdinalSize;
      if (cursor.next == cursor.end) close_page(range_index);
    }
    record += record_size;
    ++ordinal;
  }
}

void Partitioner::open_page(std::uint32_t range_index) {
  const Buffer& page = pages_[range_index] = acquire_page_();
  cursors_[range_index] = {page.data(), page.data() + round_down(page.size(), table_.get_format().get_tagged_size())};
}

void Partitioner::close_page(std::uint32_t range_index) {
  Buffer page = std::move(pages_[range_index]);
  page.resize(std::exchange(cursors_[range_index], {}).next - page.data());
  send_page_(range_index, std::move(page));
}

}  // namespace pipesort
