#include "plan/splitters.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string_view>
#include <utility>

#include "plan/quantile_merger.h"
#include "sort/partition/key_range.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

constexpr std::uint32_t kMaxSampleBlockCount = 8192;
// An excess byte of the largest range is written to a run, read back and written to the output.
constexpr double kTransfersPerExcessByte = 3;

// Gives each range one member, and each further member to the range with the most weight per member.
std::vector<std::size_t> apportion_members(std::span<const double> range_weights, std::size_t member_count) {
  std::vector<std::size_t> counts(range_weights.size(), 1);
  const auto get_load = [&](std::size_t index) { return range_weights[index] / static_cast<double>(counts[index]); };
  for (std::size_t assigned = counts.size(); assigned < member_count; ++assigned) {
    std::size_t best_index = 0;
    for (std::size_t index = 1; index < counts.size(); ++index) {
      if (get_load(index) > get_load(best_index)) best_index = index;
    }
    ++counts[best_index];
  }
  return counts;
}

// Appends at most one range per entry of `sizes`. They tile `range`, which holds `range_weight` records.
void split_range(const pb::KeyRange& range, double range_weight, std::span<const double> sizes, QuantileMerger& merger,
                 std::vector<pb::KeyRange>& ranges) {
  const double weight_per_byte = range_weight / std::reduce(sizes.begin(), sizes.end());
  std::string_view lower = range.lower();
  double pending_weight = 0;
  for (const double size : sizes.first(sizes.size() - 1)) {
    pending_weight += size * weight_per_byte;
    pending_weight -= merger.consume(range, pending_weight);
    if (!merger.has_key_in(range)) break;
    // A truncated quantile can be a prefix of the lower bound.
    const std::string_view upper = std::max(lower, merger.get_key());
    ranges.push_back(sort::make_key_range(lower, upper));
    lower = upper;
  }
  ranges.push_back(sort::make_key_range(lower, range.upper()));
  merger.consume(range, HUGE_VAL);
}

// Like split_range(), but each bound is the nearest start of a group. The excess of a large group is taken from all
// later ranges, and not only from the next.
void split_range_at_groups(const pb::KeyRange& range, double range_weight, std::span<const double> sizes,
                           std::size_t group_key_size, QuantileMerger& merger, std::vector<pb::KeyRange>& ranges) {
  double total_size = std::reduce(sizes.begin(), sizes.end());
  std::string_view lower = range.lower();
  double weight = 0;
  while (merger.has_key_in(range)) {
    const std::string_view group = merger.get_key().substr(0, group_key_size);
    double group_weight = 0;
    while (merger.has_key_in(range) && merger.get_key().substr(0, group_key_size) == group)
      group_weight += merger.consume_next();
    if (sizes.size() > 1 && weight > 0 && group > lower &&
        (weight + group_weight / 2) * total_size > range_weight * sizes.front()) {
      ranges.push_back(sort::make_key_range(std::exchange(lower, group), group));
      range_weight -= std::exchange(weight, 0);
      total_size -= sizes.front();
      sizes = sizes.subspan(1);
    }
    weight += group_weight;
  }
  ranges.push_back(sort::make_key_range(lower, range.upper()));
}

}  // namespace

std::vector<double> estimate_record_counts(std::span<const pb::SampleSummary> summaries,
                                           std::span<const pb::KeyRange> ranges) {
  std::vector<double> record_counts(ranges.size());
  for (const Quantiles& quantiles : list_quantiles(summaries)) {
    std::size_t first_index = 0;
    for (std::size_t range_index = 0; range_index < ranges.size(); ++range_index) {
      if (sort::is_empty_range(ranges[range_index])) continue;
      const std::size_t end_index = std::max(first_index, quantiles.count_below_upper_bound(ranges[range_index]));
      record_counts[range_index] += static_cast<double>(end_index - first_index) * quantiles.weight;
      first_index = end_index;
    }
  }
  return record_counts;
}

std::uint32_t choose_sample_block_count(std::span<const pb::SampleSummary> summaries, std::size_t record_size) {
  double variance = 0;
  double disk_rate = 0;
  double seconds_per_block = 0;
  std::uint32_t block_count = 0;
  for (const pb::SampleSummary& summary : summaries) {
    if (summary.stage() > 0) return 0;
    variance += summary.variance();
    disk_rate += summary.capacity().disk_bytes_per_second();
    seconds_per_block = std::max(seconds_per_block, summary.seconds_per_block());
    block_count = std::max(block_count, summary.block_count());
  }
  if (!(variance > 0 && disk_rate > 0 && seconds_per_block > 0)) return 0;

  const auto member_count = static_cast<double>(summaries.size());
  const double excess_bytes = std::sqrt(2 * std::log(member_count) * variance) * static_cast<double>(record_size);
  const double excess_seconds = excess_bytes * kTransfersPerExcessByte / (disk_rate / member_count);
  // With k blocks the cost is excess_seconds * sqrt(block_count / k) + k * seconds_per_block.
  const double best_count = std::min<double>(
      kMaxSampleBlockCount, std::pow(excess_seconds * std::sqrt(block_count) / (2 * seconds_per_block), 2.0 / 3));
  const double best_seconds = excess_seconds * std::sqrt(block_count / best_count) + best_count * seconds_per_block;
  return best_seconds < excess_seconds ? static_cast<std::uint32_t>(best_count) : 0;
}

std::vector<pb::KeyRange> select_ranges(std::span<const pb::SampleSummary> summaries,
                                        std::span<const pb::KeyRange> unfinished_ranges,
                                        const std::function<std::vector<double>(double record_count)>& choose_sizes,
                                        std::size_t group_key_size) {
  const std::size_t receiver_count = std::ranges::count(summaries, false, &pb::SampleSummary::is_scan_only);
  unfinished_ranges = unfinished_ranges.first(std::min(unfinished_ranges.size(), receiver_count));
  const std::vector<double> range_weights = estimate_record_counts(summaries, unfinished_ranges);

  const std::vector<double> sizes =
      choose_sizes ? choose_sizes(std::max(1.0, std::reduce(range_weights.begin(), range_weights.end())))
                   : std::vector<double>(receiver_count, 1);

  const std::vector<std::size_t> member_counts = apportion_members(range_weights, receiver_count);
  std::vector<pb::KeyRange> ranges;
  QuantileMerger merger(summaries);
  for (std::size_t index = 0; index < unfinished_ranges.size(); ++index) {
    const auto member_sizes = std::span(sizes).subspan(ranges.size(), member_counts[index]);
    const std::size_t end_index = ranges.size() + member_sizes.size();
    if (group_key_size == 0) {
      split_range(unfinished_ranges[index], range_weights[index], member_sizes, merger, ranges);
    } else {
      split_range_at_groups(unfinished_ranges[index], range_weights[index], member_sizes, group_key_size, merger,
                            ranges);
    }
    ranges.resize(end_index, sort::make_key_range("\xff", "\xff"));
  }
  for (auto summary = summaries.begin(); summary != summaries.end(); ++summary) {
    if (summary->is_scan_only())
      ranges.insert(ranges.begin() + (summary - summaries.begin()), sort::make_key_range("\xff", "\xff"));
  }
  return ranges;
}

}  // namespace pipesort::plan
