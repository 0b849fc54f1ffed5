#include "sort/partition/range_table.h"

#include <array>
#include <bit>
#include <numeric>

#include "util/error.h"

namespace pipesort::sort {
namespace {

// Searches that run side by side, so that their loads overlap.
constexpr std::size_t kLaneCount = 8;
constexpr std::uint32_t kNeedsSearch = RangeTable::kNoMember - 1;
// Few evenly spread keys then share a cell with a bound, and the cells still fit in the CPU cache.
constexpr std::size_t kCellsPerBound = 128;
constexpr std::size_t kMaxCellCount = 32 * kKiB;

Uint128 load_bound_window(const std::string& bound, std::size_t start) {
  std::array<char, sizeof(Uint128)> window{};
  bound.copy(window.data(), window.size(), start);
  return record::SortKeyFormat::load_big_endian(reinterpret_cast<const std::byte*>(window.data()));
}

std::uint64_t load_bound_word(const std::string& bound) {
  return static_cast<std::uint64_t>(load_bound_window(bound, 0) >> 64);
}

// Returns, for each key, the number of `bounds` that do not exceed it. bounds.size() is a power of two minus one.
std::array<std::size_t, kLaneCount> find_buckets(const std::vector<Uint128>& bounds,
                                                 const std::array<Uint128, kLaneCount>& keys) {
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

RangeTable::RangeTable(record::SortKeyFormat format, const KeyRangeMessages& ranges)
    : format_(std::move(format)), bucket_member_indexes_{kNoMember} {
  for (int index = 0; index < ranges.size(); ++index) {
    const pb::KeyRange& range = ranges[index];
    if (is_empty_range(range)) continue;
    const std::string previous_upper = bounds_.empty() ? "" : bounds_.back();
    if (bucket_member_indexes_.back() != kNoMember || range.lower() < previous_upper ||
        (!range.upper().empty() && range.upper() < range.lower())) {
      throw CorruptionError("key range with index={} is out of order", index);
    }
    if (range.lower() != previous_upper) bounds_.push_back(range.lower());
    bucket_member_indexes_.resize(bounds_.size() + 1, kNoMember);
    bucket_member_indexes_.back() = range.member_index();
    if (range.upper().empty()) continue;
    bounds_.push_back(range.upper());
    bucket_member_indexes_.push_back(kNoMember);
  }
  if (!bounds_.empty() && format_.get_sort_key_size() > sizeof(Uint128)) {
    shared_prefix_.assign(bounds_.front().begin(), std::ranges::mismatch(bounds_.front(), bounds_.back()).in1);
  }
  for (const std::string& bound : bounds_) {
    windows_.push_back(load_bound_window(bound, shared_prefix_.size()));
    max_bound_size_ = std::max(max_bound_size_, bound.size());
  }
  windows_.resize(std::bit_ceil(bounds_.size() + 1) - 1, ~Uint128{0});
  if (!bounds_.empty() && format_.get_fields().front().get_plain_length() >= sizeof(std::uint64_t)) build_cells();
}

void RangeTable::build_cells() {
  const std::uint64_t first_word = load_bound_word(bounds_.front());
  const std::uint64_t last_word = load_bound_word(bounds_.back());
  const std::size_t cell_count = std::min(kCellsPerBound * bounds_.size(), kMaxCellCount);
  // At least 1, so that last_value cannot overflow.
  grid_.shift = std::max<int>(1, std::bit_width((last_word - first_word) / cell_count));
  grid_.first_value = std::max<std::uint64_t>(first_word >> grid_.shift, 1) - 1;
  grid_.last_value = (last_word >> grid_.shift) + 1;
  for (std::size_t bucket = 0; bucket < bounds_.size(); ++bucket) {
    const std::size_t cell_index = grid_.find_cell(load_bound_word(bounds_[bucket]));
    cell_member_indexes_.resize(cell_index + 1, bucket_member_indexes_[bucket]);
    cell_member_indexes_.back() = kNeedsSearch;
  }
  cell_member_indexes_.push_back(bucket_member_indexes_.back());
}

void RangeTable::find_members(const std::byte* records, std::uint64_t first_ordinal,
                              std::span<std::uint32_t> member_indexes) const {
  find_members(
      records, format_.get_record_size(), [=](std::size_t index) { return first_ordinal + index; }, member_indexes);
}

void RangeTable::find_tagged_members(const std::byte* tagged_records, std::span<std::uint32_t> member_indexes) const {
  const std::size_t stride = format_.get_tagged_size();
  const std::byte* const ordinals = tagged_records + format_.get_record_size();
  find_members(
      tagged_records, stride, [=](std::size_t index) { return record::load_ordinal(ordinals + index * stride); },
      member_indexes);
}

template <typename GetOrdinal>
void RangeTable::find_members(const std::byte* records, std::size_t stride, GetOrdinal get_ordinal,
                              std::span<std::uint32_t> member_indexes) const {
  if (bounds_.empty()) {
    std::ranges::fill(member_indexes, bucket_member_indexes_.front());
    return;
  }
  std::array<std::uint32_t, kMaxGroupRecordCount> searched_indexes;
  std::size_t search_count = 0;
  if (cell_member_indexes_.empty()) {
    search_count = member_indexes.size();
    std::iota(searched_indexes.begin(), searched_indexes.begin() + search_count, 0);
  } else {
    // Local copies, which the stores cannot alias.
    const record::KeyField field = format_.get_fields().front();
    const CellGrid grid = grid_;
    for (std::size_t index = 0; index < member_indexes.size(); ++index) {
      member_indexes[index] = cell_member_indexes_[grid.find_cell(field.load_word(records + index * stride, 0))];
    }
    for (std::uint32_t index = 0; index < member_indexes.size(); ++index) {
      searched_indexes[search_count] = index;
      search_count += static_cast<std::size_t>(member_indexes[index] == kNeedsSearch);
    }
  }
  search_members(records, stride, get_ordinal, std::span(searched_indexes).first(search_count), member_indexes);
}

template <typename GetOrdinal>
void RangeTable::search_members(const std::byte* records, std::size_t stride, GetOrdinal get_ordinal,
                                std::span<const std::uint32_t> record_indexes,
                                std::span<std::uint32_t> member_indexes) const {
  const bool is_window_exact = shared_prefix_.empty() && max_bound_size_ <= sizeof(Uint128);
  std::string scratch;
  for (std::size_t first = 0; first < record_indexes.size(); first += kLaneCount) {
    const auto indexes = record_indexes.subspan(first, std::min(kLaneCount, record_indexes.size() - first));
    std::array<Uint128, kLaneCount> keys{};
    for (std::size_t lane = 0; lane < indexes.size(); ++lane) {
      keys[lane] =
          format_.load_window(records + indexes[lane] * stride, get_ordinal(indexes[lane]), shared_prefix_.size());
    }
    const std::array buckets = find_buckets(windows_, keys);
    for (std::size_t lane = 0; lane < indexes.size(); ++lane) {
      const std::size_t index = indexes[lane];
      std::size_t bucket = std::min(buckets[lane], bounds_.size());
      if (!is_window_exact) {
        bucket = find_long_key_bucket(records + index * stride, get_ordinal(index), bucket, keys[lane], scratch);
      }
      member_indexes[index] = bucket_member_indexes_[bucket];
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

}  // namespace pipesort::sort
