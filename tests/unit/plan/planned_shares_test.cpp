#include "plan/groups/planned_shares.h"

#include <gmock/gmock.h>

namespace pipesort::plan {
namespace {

// Each member has 100 planned bytes, and writes one byte per second.
std::vector<MemberShare> make_member_shares(const std::vector<double>& balanced_bytes) {
  std::vector<MemberShare> members;
  members.reserve(balanced_bytes.size());
  for (const double bytes : balanced_bytes)
    members.push_back({.planned_bytes = 100, .balanced_bytes = bytes, .bytes_per_second = 1});
  return members;
}

TEST(PlannedSharesTest, SmallDifferencesOfManyMembersMoveNothing) {
  const auto members = make_member_shares({94, 95, 96, 100, 100, 100, 104, 105, 106});
  EXPECT_THAT(keep_planned_shares(members, {.seconds_per_move = 3}), testing::Each(100));
}

TEST(PlannedSharesTest, OneSlowMemberGivesAwayItsExcessAmongNoise) {
  const auto members = make_member_shares({60, 97, 98, 100, 100, 100, 102, 103, 140});
  EXPECT_THAT(keep_planned_shares(members, {.seconds_per_move = 3}),
              testing::ElementsAre(60, 100, 100, 100, 100, 100, 100, 100, 100));
}

TEST(PlannedSharesTest, FreeMovesRemoveEveryExcess) {
  const auto members = make_member_shares({94, 97, 100, 103, 106});
  EXPECT_THAT(keep_planned_shares(members, {.seconds_per_move = 0}), testing::ElementsAre(94, 97, 100, 100, 100));
}

TEST(PlannedSharesTest, LostRangeIsSharedEvenlyAndNewMemberGetsItsBalancedShare) {
  std::vector<MemberShare> members = make_member_shares({123, 125, 127, 2});
  members.back().planned_bytes = 0;
  EXPECT_THAT(keep_planned_shares(members, {.seconds_per_move = 3}), testing::ElementsAre(125, 125, 125, 2));
}

TEST(PlannedSharesTest, ExcessMovesNothingWhileTheDisksHaveTimeToSpare) {
  const auto members = make_member_shares({60, 85, 100, 100, 100});
  EXPECT_THAT(keep_planned_shares(members, {.seconds_per_move = 3, .spare_seconds = 20}),
              testing::ElementsAre(60, 100, 100, 100, 100));
}

TEST(PlannedSharesTest, LostRangeGoesToIdleDisksAsFarAsTheyKeepTheirSteps) {
  const auto members = make_member_shares({100, 104, 104, 105, 130});
  EXPECT_THAT(keep_planned_shares(members, {.seconds_per_move = 10, .free_bytes = 2}),
              testing::ElementsAre(102, 104, 104, 105, 106));
}

}  // namespace
}  // namespace pipesort::plan
