#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "proto/sort_round.pb.h"

// Which member of a group merges each of its unfinished buckets, and in which step.
namespace pipesort::plan {

// A merge round has a few more steps than there are buckets for each member, and the exchange allows 253.
inline constexpr std::uint32_t kMaxBucketStepCount = 240;

// The unfinished keys of one bucket.
struct BucketPart {
  // schedule_merge() sets its member_index to an index in the group.
  pb::KeyRange range;
  // A positive whole number.
  double record_count = 0;
  // In which the holders have stored it.
  std::uint32_t stored_step = 0;
  // The member for which it is planned, or whose finished output it continues.
  std::optional<std::uint32_t> preferred_index;
  bool is_continuation = false;
  // It has to go to the same member as the part before it, and has the same preferred_index.
  bool is_joined = false;
  // It starts a range of its own, even if its member has the keys before it.
  bool starts_partition = false;
  // Set by schedule_merge(). It does not descend over the parts of one member.
  std::uint32_t step = 0;
};

// Gives each member about its element of `shares`, which are relative record counts. Parts stay with their preferred
// member unless that would get notably more, and at least `min_excess_count` records more. `parts` ascend. Returns the
// number of steps, which is at least 1.
//
// All members advance through the steps together, so each gets its records evenly over them. Where that allows it,
// parts that are stored together get the same step. `split_read_fraction` is from estimate_split_read_fraction().
std::uint32_t schedule_merge(std::span<BucketPart> parts, std::span<const double> shares, double min_excess_count,
                             double split_read_fraction);

// Appends the ranges of the scheduled `parts` of one group, with the index that `member_indexes` has for each member.
// Sets the cuts of these members for plan.step_count(), which must be at least the result of schedule_merge() less one.
void add_merge_ranges(std::span<const BucketPart> parts, std::span<const std::uint32_t> member_indexes,
                      std::vector<pb::KeyRange>& ranges, pb::RereadPlan& plan);

}  // namespace pipesort::plan
