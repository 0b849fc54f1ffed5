#pragma once

#include <span>

#include "proto/sort_round.pb.h"

namespace pipesort::plan {

// Sets plan.ranges to the cuts of each member, for the plan's step count and step fraction. `ranges` is the result of
// select_ranges() for `summaries`, and `record_counts` has the records of each member's ranges.
void set_cuts(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges,
              std::span<const double> record_counts, pb::RereadPlan& plan);

}  // namespace pipesort::plan
