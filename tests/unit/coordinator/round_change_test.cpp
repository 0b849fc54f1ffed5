#include "coordinator/sort/control/round_change.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

TEST(RoundChangeTest, DistributionRoundAlsoLosesItsIncompleteSlices) {
  pb::RoundPlan plan;
  for (int index = 0; index < 400; ++index) plan.add_members();
  const auto estimate_seconds = [&](double scanned_fraction) {
    return estimate_round_change_seconds(plan, scanned_fraction, /*scan_seconds=*/1000);
  };
  plan.set_kind(pb::merge_round);
  const double change_seconds = estimate_seconds(0.5);
  plan.set_kind(pb::distribution_round);
  EXPECT_DOUBLE_EQ(estimate_seconds(0), change_seconds);
  EXPECT_DOUBLE_EQ(estimate_seconds(0.5), change_seconds + 15);
  plan.add_rebuilt_shares();
  EXPECT_DOUBLE_EQ(estimate_seconds(0.01), change_seconds + 10);
  EXPECT_DOUBLE_EQ(estimate_seconds(0.5), change_seconds + 40);
}

}  // namespace
}  // namespace pipesort::coordinator
