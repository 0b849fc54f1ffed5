#pragma once

#include <optional>
#include <span>

#include "coordinator/sort/control/fault_detector.h"
#include "coordinator/sort/control/join_detector.h"
#include "coordinator/sort/control/pacing_detector.h"
#include "coordinator/sort/control/slowdown_detector.h"
#include "coordinator/sort/control/tail_detector.h"

namespace pipesort::coordinator {

// Decides when a round without a fault should end, because another one would divide the work better: disks have slowed
// down, a saturated processor paces its group, a few members lag, or workers have joined. It records each decision as
// an event and in `progress`.
class RoundBalancer {
 public:
  // The arguments must outlive the object. A member whose disks are too slow for any work is passed to `faults`.
  RoundBalancer(ResumableJobContext& context, const SortParameters& parameters, pb::SortProgress& progress,
                const RoundMembers& members, FaultDetector& faults);

  // Takes the capacities for which the ranges of a round of merge groups have been chosen.
  void set_capacities(std::span<const pb::MemberCapacity> capacities);
  // Call it on each tick of a round that has its ranges. Returns whether to truncate the round. It may also set
  // RoundPlan.interrupts_merges, and then returns true even if the round is truncated already.
  bool check_balance();

 private:
  bool check_disks(bool may_end_round);
  bool check_pacing(bool may_end_round);
  bool check_tail();
  bool check_truncated_merges();
  bool check_joins();

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  pb::SortProgress& progress_;
  pb::RoundPlan& plan_;
  const RoundMembers& members_;
  FaultDetector& faults_;
  // Of a round whose other members have finished.
  const double change_seconds_;
  std::optional<SlowdownDetector> slowdown_detector_;
  TailDetector tail_detector_{change_seconds_};
  // Absent once it has decided.
  std::optional<PacingDetector> pacing_detector_{std::in_place};
  JoinDetector join_detector_{context_, parameters_, progress_, members_};
  // When this leader first saw the ranges.
  std::optional<double> start_seconds_;
};

}  // namespace pipesort::coordinator
