#include "coordinator/sort/control/round_change.h"

#include <algorithm>

#include "plan/group_model.h"

namespace pipesort::coordinator {
namespace {

// The part of the input that has been scanned of slices that are still incomplete. A rebuild has its sources scanned
// out of order. See journal/slow-senders.md.
constexpr double kOpenSliceFraction = 0.015;
constexpr double kOpenSliceFractionWithRebuild = 0.04;

}  // namespace

double estimate_round_change_seconds(const pb::RoundPlan& plan, double scanned_fraction, double scan_seconds) {
  const double change_seconds = plan::predict_round_change_seconds(plan.members_size());
  if (plan.kind() != pb::distribution_round) return change_seconds;
  const double open_fraction = plan.rebuilt_shares().empty() ? kOpenSliceFraction : kOpenSliceFractionWithRebuild;
  return change_seconds + std::min(open_fraction, scanned_fraction) * scan_seconds;
}

}  // namespace pipesort::coordinator
