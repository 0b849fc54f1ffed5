#include "coordinator/jobs/join_plan.h"

#include <algorithm>
#include <cmath>

#include "coordinator/tasks/job_support.h"

namespace pipesort::coordinator {
namespace {

using record::kLeft;
using record::kRight;

// Enough for the workers to get about the same work, and for their streams to end at about the same time.
constexpr double kJoinBatchesPerDisk = 4;
// Each batch writes and syncs a file on each disk of its reader. It is only smaller if some worker would have none.
constexpr double kPreferredMinJoinBatchBytes = 16 * kMiB;
constexpr double kMinJoinBatchBytes = 256 * kKiB;
// A batch of this part of the preferred size ends with a partition, so that it can be read where it is stored.
constexpr double kMinAlignedBatchFraction = 0.25;

// Returns the median, among the keys that both sides have, of the lower of their two counts.
std::uint64_t estimate_fanout(std::span<const LocatedKey> keys) {
  std::vector<std::uint64_t> counts;
  for (const auto& [ranges, starts_partition] : keys) {
    const std::uint64_t count = std::min(ranges[kLeft].get_count(), ranges[kRight].get_count());
    if (count > 0) counts.push_back(count);
  }
  std::ranges::sort(counts);
  return counts.size() < 2 ? 1 : counts[(counts.size() - 1) / 2];
}

// One sampled key, or all keys between two of them.
struct JoinInterval {
  OrdinalRanges ranges;
  bool is_one_key = false;
  bool starts_partition = false;
  // Before the condition. It is exact for one key, and otherwise rather too high.
  double output_count = 0;
};

class JoinCutter {
 public:
  JoinCutter(const JoinShape& shape, std::span<const LocatedKey> keys) : shape_(shape), layout_(shape.layout) {
    const auto fanout = static_cast<double>(estimate_fanout(keys));
    std::array<std::uint64_t, 2> ends = {};
    Uint128 exact_count = 0;
    for (const auto& [ranges, starts_partition] : keys) {
      add_gap({{{ends[kLeft], ranges[kLeft].begin}, {ends[kRight], ranges[kRight].begin}}}, fanout);
      const Uint128 count = count_key_output(ranges);
      intervals_.push_back({ranges, /*is_one_key=*/true, starts_partition, static_cast<double>(count)});
      exact_count += count;
      ends = {ranges[kLeft].end, ranges[kRight].end};
    }
    add_gap({{{ends[kLeft], shape.record_counts[kLeft]}, {ends[kRight], shape.record_counts[kRight]}}}, fanout);
    validate_dataset_size("the join", exact_count, shape.has_condition ? 1 : shape.output_record_size);
    double total_bytes = 0;
    for (const JoinInterval& interval : intervals_) total_bytes += get_bytes(interval);
    batch_bytes_ = shape.choose_batch_bytes(total_bytes);
  }

  std::vector<JoinBatch> cut_batches() && {
    std::optional<JoinInterval> open;
    for (std::size_t index = 0; index < intervals_.size(); ++index) {
      const JoinInterval& interval = intervals_[index];
      const bool is_heavy = interval.is_one_key && get_bytes(interval) > batch_bytes_;
      if (open && (is_heavy || should_end_batch(get_bytes(*open), index))) add_batch(*std::exchange(open, {}));
      if (is_heavy) {
        divide_key(interval, index);
      } else if (!open) {
        open = interval;
      } else {
        for (const int side : record::kJoinSides) open->ranges[side].end = interval.ranges[side].end;
        open->is_one_key = false;
        open->output_count += interval.output_count;
      }
    }
    if (open) add_batch(*open);
    return std::move(batches_);
  }

 private:
  Uint128 count_key_output(const OrdinalRanges& ranges) const {
    const Uint128 pair_count = Uint128{ranges[kLeft].get_count()} * ranges[kRight].get_count();
    if (pair_count > 0) return layout_.keeps_pairs() ? pair_count : 0;
    return count_kept_sides(ranges);
  }

  // Returns the output if no key matches.
  std::uint64_t count_kept_sides(const OrdinalRanges& ranges) const {
    std::uint64_t count = 0;
    for (const int side : record::kJoinSides) count += layout_.keeps_unmatched(side) ? ranges[side].get_count() : 0;
    return count;
  }

  void add_gap(const OrdinalRanges& ranges, double fanout) {
    if (ranges[kLeft].begin > ranges[kLeft].end || ranges[kRight].begin > ranges[kRight].end)
      throw ProofError("the sampled keys are not in the order of the records of both inputs");
    const auto [min_count, max_count] = std::minmax({ranges[kLeft].get_count(), ranges[kRight].get_count()});
    if (max_count == 0) return;
    const double pair_count =
        layout_.keeps_pairs() ? static_cast<double>(max_count) * std::min(fanout, static_cast<double>(min_count)) : 0;
    intervals_.push_back(
        {.ranges = ranges, .output_count = std::max(pair_count, static_cast<double>(count_kept_sides(ranges)))});
  }

  double get_bytes(const JoinInterval& interval) const {
    double bytes = interval.output_count * static_cast<double>(shape_.output_record_size);
    for (const int side : record::kJoinSides)
      bytes += static_cast<double>(interval.ranges[side].get_count() * layout_.get_record_size(side));
    return bytes;
  }

  // Returns whether a batch of `bytes` should end before interval `index`. A key stays with the gap that follows it.
  bool should_end_batch(double bytes, std::size_t index) const {
    const JoinInterval& interval = intervals_[index];
    if (interval.starts_partition && bytes >= kMinAlignedBatchFraction * batch_bytes_) return true;
    const bool has_gap = interval.is_one_key && index + 1 < intervals_.size() && !intervals_[index + 1].is_one_key;
    const double next_bytes = get_bytes(interval) + (has_gap ? get_bytes(intervals_[index + 1]) : 0);
    return bytes >= kMinAlignedBatchFraction * batch_bytes_ && bytes + next_bytes / 2 > batch_bytes_;
  }

  JoinBatch& add_batch(const JoinInterval& interval) {
    // Sums of the estimates must not overflow.
    constexpr double kMaxBatchRecordCount = 1e13;
    JoinBatch& batch = batches_.emplace_back();
    batch.ranges = interval.ranges;
    batch.record_count = static_cast<std::uint64_t>(std::min(interval.output_count, kMaxBatchRecordCount));
    batch.is_counted = interval.is_one_key && !shape_.has_condition && batch.record_count > 0 &&
                       interval.output_count < kMaxBatchRecordCount;
    batch.min_load = static_cast<std::uint64_t>(
        std::min(get_bytes(interval) / static_cast<double>(shape_.output_record_size), 2 * kMaxBatchRecordCount) + 1);
    return batch;
  }

  JoinInterval make_key_part(const OrdinalRanges& ranges) const {
    return {.ranges = ranges, .is_one_key = true, .output_count = static_cast<double>(count_key_output(ranges))};
  }

  // Adds batches that each have a part of `side`, and the whole range of the other one.
  void divide_side(const OrdinalRanges& ranges, int side, std::array<bool, 2> is_repeated, std::size_t key_index) {
    const std::uint64_t record_count = ranges[side].get_count();
    const auto count = static_cast<std::uint64_t>(
        std::min(std::ceil(get_bytes(make_key_part(ranges)) / batch_bytes_), static_cast<double>(record_count)));
    OrdinalRanges part = ranges;
    for (std::uint64_t index = 0; index < count; ++index) {
      part[side].end = part[side].begin + get_share(record_count, count, index);
      JoinBatch& batch = add_batch(make_key_part(part));
      batch.is_repeated = is_repeated;
      batch.divided_key_index = key_index;
      is_repeated[1 - side] = true;
      part[side].begin = part[side].end;
    }
  }

  void divide_key(const JoinInterval& key, std::size_t key_index) {
    const auto [left, right] = key.ranges;
    const auto take_first = [](OrdinalRange range) {
      return OrdinalRange{range.begin, std::min(range.begin + 1, range.end)};
    };
    if (!layout_.keeps_pairs() || left.get_count() == 0 || right.get_count() == 0) {
      // One record of the other side shows whether these are matched.
      divide_side({left, take_first(right)}, kLeft, {false, true}, key_index);
      return divide_side({take_first(left), right}, kRight, {true, false}, key_index);
    }
    if (get_bytes(make_key_part({take_first(left), right})) <= batch_bytes_)
      return divide_side(key.ranges, kLeft, {}, key_index);
    // The pairs of one left record are consecutive in the output.
    for (std::uint64_t ordinal = left.begin; ordinal < left.end; ++ordinal)
      divide_side({{{ordinal, ordinal + 1}, right}}, kRight, {false, ordinal > left.begin}, key_index);
  }

  const JoinShape& shape_;
  const record::JoinLayout& layout_;
  std::vector<JoinInterval> intervals_;
  double batch_bytes_ = 0;
  std::vector<JoinBatch> batches_;
};

}  // namespace

double JoinShape::choose_batch_bytes(double total_bytes) const {
  return std::max({total_bytes / (kJoinBatchesPerDisk * static_cast<double>(disk_count)),
                   std::min(kPreferredMinJoinBatchBytes, total_bytes / static_cast<double>(worker_count)),
                   kMinJoinBatchBytes});
}

std::vector<JoinBatch> cut_join_batches(const JoinShape& shape, std::span<const LocatedKey> keys) {
  return JoinCutter(shape, keys).cut_batches();
}

}  // namespace pipesort::coordinator
