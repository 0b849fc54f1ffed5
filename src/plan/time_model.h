#pragma once

#include <array>
#include <span>
#include <string_view>

#include "proto/time_model.pb.h"
#include "sort/partition/reread_schedule.h"

// The one model of time, which the planner, `plan` and the forecast share. A round consists of seven activities, each
// of which occupies some resources of a member in proportion to its amount (pb::RoundCosts). The stages overlap, so
// work takes as long as its busiest resource. NodeModel derives the costs from the hardware.
namespace pipesort::plan {

// The amount of each activity of pb::RoundCosts, as a part of the member's input or range.
struct Work {
  double first_read = 0;
  // As a part of the lost input.
  double rebuild = 0;
  double second_read = 0;
  double exchange = 0;
  double spill = 0;
  double run_read = 0;
  double output = 0;
};

struct WorkTime {
  double seconds = 0;
  // "disk", "link", "uplink" or "cpu".
  std::string_view bottleneck = "disk";
  double disk_bytes = 0;
};

// Returns the time for `work` whose activities run together, on disks that take `disk_time_factor` times as long as
// `costs` assume.
WorkTime predict_time(const pb::RoundCosts& costs, const Work& work, double disk_time_factor = 1);

// Returns the time for `parts` that run one after another. The bottleneck is the one that lasts longest.
WorkTime predict_time(const pb::RoundCosts& costs, std::span<const Work> parts, double disk_time_factor = 1);

// Where the records of a range come from, and how many stay in memory. All values are parts of the range.
struct RangeComposition {
  double retained_fraction = 1;
  // From inputs that are sorted already, and those of them that are first read during the merge.
  double presorted_fraction = 0;
  double streamed_fraction = 0;
  // Rebuilt from parity. These records are never withheld, because a second read would have to rebuild them again.
  double rebuilt_fraction = 0;
};

// The work of a member in the two passes of a round.
struct RoundWork {
  // Second reads get denser as the merge advances, so the merge has several parts. The last follows the last step.
  static constexpr std::size_t kMergePartCount = 5;

  RoundWork(const RangeComposition& range, const sort::RereadSchedule& schedule);

  Work exchange;
  std::array<Work, kMergePartCount> merge;
};

// Returns the part of the range that has been merged after `seconds` of the merge.
double find_merged_fraction(const pb::RoundCosts& costs, const RoundWork& work, double seconds);

// Returns the schedule with which a round without presorted input takes the least time. If `is_forced`, it withholds at
// least as much as saves disk bytes with limited memory, even if memory holds everything or spilling would be faster.
sort::RereadSchedule choose_fastest_schedule(const pb::RoundCosts& costs, sort::RereadLimits limits, bool is_forced);

// Returns the costs that pace a round: for each activity and resource the highest among `members`, which must not be
// empty. The `ignored_fraction` of the members with the highest values does not count.
pb::RoundCosts find_limiting_costs(std::span<const pb::RoundCosts> members, double ignored_fraction);

// Returns the costs if runs are compressed at `compression_ratio`, instead of at the ratio that `costs` assume.
pb::RoundCosts compress_runs(pb::RoundCosts costs, double compression_ratio);

// Returns the costs if the uplinks are `rate_factor` times as fast.
pb::RoundCosts scale_uplink_rate(pb::RoundCosts costs, double rate_factor);

}  // namespace pipesort::plan
