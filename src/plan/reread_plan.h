#pragma once

#include <span>

#include "plan/sort_shape.h"
#include "proto/sort_round.pb.h"
#include "sort/partition/reread_schedule.h"

namespace pipesort::plan {

// A recovery round reads all input for a part of the records. If that part is below this, spilling is cheaper.
inline constexpr double kMinRereadSortedFraction = 0.5;

// Returns the conditions of a member with `capacity` whose range holds `range_bytes`.
sort::RereadConditions make_reread_conditions(const pb::MemberCapacity& capacity, double range_bytes,
                                              const SortShape& shape, std::size_t member_count);

// Returns the cuts of `ranges`, with as many steps as incompressible records need. There may be none.
pb::RereadPlan plan_rereading(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges,
                              const SortShape& shape);

// Returns the schedule of a sender, if memory holds `capacity_factor` times as many records as `plan` assumes.
sort::RereadSchedule choose_reread_schedule(const pb::RereadPlan& plan, double capacity_factor);

}  // namespace pipesort::plan
