#pragma once

#include <functional>
#include <span>
#include <vector>

#include "proto/sort_round.pb.h"
#include "sort/partition/reread_schedule.h"

namespace pipesort::plan {

// Sets plan.ranges to the cuts of each member, for the plan's step count and step fraction. `ranges` is the result of
// select_ranges() for `summaries`, and `record_counts` has the records of each member's ranges. `get_cut_fraction`
// takes a step and the step fraction.
void set_cuts(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges,
              std::span<const double> record_counts, pb::RereadPlan& plan,
              const std::function<double(std::uint32_t, double)>& get_cut_fraction = sort::get_cut_fraction);

// Divides each member's part of `ranges` into `step_count` buckets of equal size. Returns one element for each range
// that is not empty. Its group_index is the range's member_index.
std::vector<pb::BucketRange> cut_buckets(std::span<const pb::SampleSummary> summaries,
                                         std::span<const pb::KeyRange> ranges, std::uint32_t step_count);

}  // namespace pipesort::plan
