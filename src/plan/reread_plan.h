#pragma once

#include <span>

#include "plan/sort_shape.h"
#include "plan/time_model.h"
#include "proto/sort_round.pb.h"

namespace pipesort::plan {

// Returns the schedule that the senders of a round will choose, if `range` is the one of which memory holds the least.
sort::RereadSchedule predict_reread_schedule(const pb::RoundCosts& costs, const RangeComposition& range,
                                             const SortShape& shape, std::size_t member_count);

// Returns the cuts of `ranges`, with as many steps as incompressible records need. There may be none. `costs` are from
// calibration.
pb::RereadPlan plan_rereading(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges,
                              const SortShape& shape, const pb::RoundCosts& costs);

// Returns the schedule of a sender, if memory holds `capacity_factor` times as many records as `plan` assumes.
sort::RereadSchedule choose_reread_schedule(const pb::RereadPlan& plan, double capacity_factor);

}  // namespace pipesort::plan
