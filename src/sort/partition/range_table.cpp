#include "sort/partition/range_table.h"

#include <array>
#include <bit>
#include <numeric>

#include "util/error.h"

namespace pipesort::sort {
namespace {

// Searches that run side by side, so that their loads overlap.
constexpr std::size_t kLaneCount = 8;
// Few evenly spread bounds then share a cell, and the cells still fit in the CPU cache.
constexpr std::size_t kCellsPerBound = 4;
constexpr std::size_t kMinCellCount = 1024;
// A longer common prefix leaves too few bits of the first 8 bytes.
constexpr int kMaxFieldCommonBitCount = 24;

Uint128 load_bound_window(const std::string& bound, std::size_t start) {
  std::array<char, sizeof(Uint128)> window{};
  bound.copy(window.data(), window.size(), start);
  return record::SortKeyFormat::load_big_endian(reinterpret_cast<const std::byte*>(window.data()));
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
  if (bounds_.size() == 1 || (!bounds_.empty() && shared_prefix_.size() < sizeof(Uint128))) build_cells();
}

void RangeTable::build_cells() {
  const Uint128 first_window = load_bound_window(bounds_.front(), 0);
  const Uint128 differing_bits = first_window ^ load_bound_window(bounds_.back(), 0);
  const int common_bit_count = differing_bits == 0 ? 0 : std::min(record::count_leading_zeros(differing_bits), 64);
  has_field_words_ = format_.get_fields().front().get_word_length() >= sizeof(std::uint64_t) &&
                     common_bit_count <= kMaxFieldCommonBitCount;
  if (!has_field_words_) {
    const Uint128 suffix_mask = ~Uint128{0} >> common_bit_count;
    word_map_ = {common_bit_count, first_window & ~suffix_mask, first_window | suffix_mask};
  }
  bound_words_ = {0};
  for (const std::string& bound : bounds_) bound_words_.push_back(word_map_.get_word(load_bound_window(bound, 0)));

  const std::size_t cell_count = std::max(kCellsPerBound * bounds_.size(), kMinCellCount);
  // At least 1, so that last_value cannot overflow.
  grid_.shift = std::max<int>(1, std::bit_width((bound_words_.back() - bound_words_[1]) / cell_count));
  grid_.first_value = std::max<std::uint64_t>(bound_words_[1] >> grid_.shift, 1) - 1;
  grid_.last_value = (bound_words_.back() >> grid_.shift) + 1;
  for (std::uint32_t bucket = 0; bucket < bounds_.size(); ++bucket) {
    cell_buckets_.resize(grid_.find_cell(bound_words_[bucket + 1]) + 1, bucket);
    first_search_step_ = std::max(first_search_step_, std::bit_floor(bucket + 1 - cell_buckets_.back()));
  }
  cell_buckets_.push_back(bounds_.size());
  bound_words_.resize(bound_words_.size() + std::size_t{2} * first_search_step_, UINT64_MAX);
}

// Each step is a loop over all words, so that the loads of their searches overlap.
std::size_t RangeTable::search_words(std::span<const std::uint64_t> words, std::span<std::uint32_t> member_indexes,
                                     std::uint32_t* tied_indexes) const {
  // Local copies, which the stores cannot alias.
  const CellGrid grid = grid_;
  const std::uint32_t* const cell_buckets = cell_buckets_.data();
  const std::uint64_t* const bound_words = bound_words_.data();
  const std::uint32_t* const bucket_member_indexes = bucket_member_indexes_.data();
  const auto last_bucket = static_cast<std::uint32_t>(bounds_.size());
  const std::span buckets = member_indexes;
  for (std::size_t index = 0; index < words.size(); ++index)
    buckets[index] = cell_buckets[grid.find_cell(words[index])];
  for (std::uint32_t step = first_search_step_; step > 0; step /= 2) {
    for (std::size_t index = 0; index < words.size(); ++index)
      buckets[index] += step & -static_cast<std::uint32_t>(words[index] >= bound_words[buckets[index] + step]);
  }
  std::size_t tied_count = 0;
  for (std::uint32_t index = 0; index < words.size(); ++index) {
    const std::uint32_t bucket = std::min(buckets[index], last_bucket);
    member_indexes[index] = bucket_member_indexes[bucket];
    tied_indexes[tied_count] = index;
    tied_count += static_cast<std::size_t>(words[index] == bound_words[bucket]);
  }
  return tied_count;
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
  if (cell_buckets_.empty()) {
    search_count = member_indexes.size();
    std::iota(searched_indexes.begin(), searched_indexes.begin() + search_count, 0);
  } else {
    // Local copies, which the stores cannot alias.
    const record::KeyField field = format_.get_fields().front();
    const WordMap word_map = word_map_;
    std::array<std::uint64_t, kMaxGroupRecordCount> storage;
    const std::span words = std::span(storage).first(member_indexes.size());
    if (has_field_words_) {
      for (std::size_t index = 0; index < words.size(); ++index)
        words[index] = field.load_word(records + index * stride, 0);
    } else {
      for (std::size_t index = 0; index < words.size(); ++index)
        words[index] = word_map.get_word(format_.load_window(records + index * stride, get_ordinal(index)));
    }
    search_count = search_words(words, member_indexes, searched_indexes.data());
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
