#include "sort/runs/entry_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

namespace pipesort::sort {
namespace {

constexpr int kDigitBitCount = 10;
constexpr std::size_t kDigitValueCount = std::size_t{1} << kDigitBitCount;
// Fewer entries do not amortize the histograms.
constexpr std::size_t kMinRadixCount = kDigitValueCount;
// The radix sort is faster while the average entry shares its prefix with at most this many others.
constexpr double kMaxCollisionsPerEntry = 0.4;
constexpr auto kMaxRadixCount = static_cast<std::size_t>(kMaxCollisionsPerEntry * kDigitValueCount * kDigitValueCount);
constexpr std::size_t kMaxScalarSortCount = 16;

using Histogram = std::array<std::uint32_t, kDigitValueCount>;

// Maps entries to prefixes of two digits, preserving their order.
struct PrefixMap {
  std::uint64_t get_prefix(std::uint64_t entry) const { return (entry - min_entry) >> shift; }
  std::size_t get_high_digit(std::uint64_t entry) const { return get_prefix(entry) / kDigitValueCount; }
  std::size_t get_low_digit(std::uint64_t entry) const { return get_prefix(entry) % kDigitValueCount; }

  std::uint64_t min_entry;
  int shift;
};

PrefixMap fit_prefix_map(std::span<const std::uint64_t> entries) {
  std::uint64_t min_entry = UINT64_MAX;
  std::uint64_t max_entry = 0;
  for (const std::uint64_t entry : entries) {
    min_entry = std::min(min_entry, entry);
    max_entry = std::max(max_entry, entry);
  }
  return {min_entry, std::max(0, 64 - std::countl_zero(max_entry - min_entry) - 2 * kDigitBitCount)};
}

// Returns the probability that two different entries have the same digit.
double compute_collision_probability(const Histogram& histogram, std::size_t entry_count) {
  std::uint64_t square_sum = 0;
  for (const std::uint64_t count : histogram) square_sum += count * count;
  return static_cast<double>(square_sum - entry_count) / static_cast<double>(entry_count * (entry_count - 1));
}

// Copies the entries in the order of their digits, and otherwise in their present order.
template <typename GetDigit>
void distribute_entries(Bytes source, std::byte* destination, Histogram& histogram, GetDigit get_digit) {
  std::exclusive_scan(histogram.begin(), histogram.end(), histogram.begin(), std::uint32_t{0});
  for (std::size_t offset = 0; offset < source.size(); offset += sizeof(std::uint64_t)) {
    std::uint64_t entry = 0;
    std::memcpy(&entry, &source[offset], sizeof entry);
    std::memcpy(destination + histogram[get_digit(entry)]++ * sizeof entry, &entry, sizeof entry);
  }
}

}  // namespace

void EntrySorter::sort(std::span<std::uint64_t> entries, MutableBytes scratch) {
  if (!std::ranges::is_sorted(entries) && !try_radix_sort(entries, scratch)) sort_by_comparison(entries);
}

bool EntrySorter::try_radix_sort(std::span<std::uint64_t> entries, MutableBytes scratch) {
  const std::size_t count = entries.size();
  if (!allows_radix_sort_ || count < kMinRadixCount || count > kMaxRadixCount) return false;
  const PrefixMap map = fit_prefix_map(entries);
  Histogram low_counts{};
  Histogram high_counts{};
  for (const std::uint64_t entry : entries) {
    ++low_counts[map.get_low_digit(entry)];
    ++high_counts[map.get_high_digit(entry)];
  }
  // This takes the digits as independent. If they are not, the groups below are larger, which costs time only.
  const double probability =
      compute_collision_probability(low_counts, count) * compute_collision_probability(high_counts, count);
  if (probability * static_cast<double>(count) > kMaxCollisionsPerEntry) return false;

  const MutableBytes bytes = std::as_writable_bytes(entries);
  distribute_entries(bytes, scratch.data(), low_counts,
                     [map](std::uint64_t entry) { return map.get_low_digit(entry); });
  distribute_entries(scratch.first(bytes.size()), bytes.data(), high_counts,
                     [map](std::uint64_t entry) { return map.get_high_digit(entry); });
  // Each descent now lies within a group of entries with one prefix.
  for (auto descent = std::ranges::is_sorted_until(entries); descent != entries.end();) {
    const auto is_in_group = [map, prefix = map.get_prefix(*descent)](std::uint64_t entry) {
      return map.get_prefix(entry) == prefix;
    };
    const auto first = std::find_if_not(std::reverse_iterator(descent), entries.rend(), is_in_group).base();
    const auto last = std::find_if_not(descent, entries.end(), is_in_group);
    sort_by_comparison({first, last});
    descent = std::is_sorted_until(last, entries.end());
  }
  return true;
}

void EntrySorter::sort_by_comparison(std::span<std::uint64_t> entries) {
  if (entries.size() <= kMaxScalarSortCount) {
    std::ranges::sort(entries);
  } else {
    vector_sorter_(entries.data(), entries.size(), hwy::SortAscending());
  }
}

}  // namespace pipesort::sort
