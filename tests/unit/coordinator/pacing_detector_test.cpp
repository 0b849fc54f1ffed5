#include "coordinator/sort/control/pacing_detector.h"

#include <gmock/gmock.h>

namespace pipesort::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A merge round of 600 s, in which a healthy member writes 100 records each second.
class PacingDetectorTest : public testing::Test {
 protected:
  static constexpr double kRoundSeconds = 600;
  static constexpr double kHealthyRate = 100;
  static constexpr double kChangeSeconds = 13;

  void form_groups(std::uint32_t group_count, std::uint32_t group_size) {
    paces_.assign(group_count, 1);
    for (std::uint32_t index = 0; index < group_count * group_size; ++index) {
      members_.push_back({.member_index = index,
                          .group_index = index / group_size,
                          .cpu_busy_fraction = 0.3,
                          .cpu_queue_length = 0.3,
                          .planned_record_count = kRoundSeconds * kHealthyRate});
    }
  }

  void run_for(int second_count) {
    for (int count = 0; count < second_count; ++count) {
      for (PacedMember& member : members_) {
        if (member.planned_record_count > 0) member.output_record_count += kHealthyRate * paces_[member.group_index];
      }
      detector_.add_members(members_, ++seconds_, kRoundSeconds);
    }
  }

  void saturate_member(std::uint32_t index, double group_pace) {
    members_[index].cpu_busy_fraction = members_[index].cpu_queue_length = 1;
    paces_[members_[index].group_index] = group_pace;
  }

  std::vector<PacedMember> members_;
  std::vector<double> paces_;
  double seconds_ = 0;
  PacingDetector detector_;
};

TEST_F(PacingDetectorTest, RoundEndsOnceASaturatedMemberHasCostAsMuchAsTheChange) {
  form_groups(4, 50);
  saturate_member(70, 0.75);
  run_for(50);
  EXPECT_THAT(detector_.find_pacing_members(kChangeSeconds), IsEmpty());
  saturate_member(120, 0.75);
  run_for(20);
  EXPECT_THAT(detector_.find_pacing_members(kChangeSeconds), ElementsAre(70, 120));
}

TEST_F(PacingDetectorTest, ShortEpisodeEndsNoRoundButCountsWhenTheRoundEndsAnyway) {
  form_groups(4, 50);
  saturate_member(70, 0.5);
  run_for(15);
  EXPECT_THAT(detector_.find_pacing_members(kChangeSeconds), IsEmpty());
  EXPECT_THAT(detector_.find_pacing_members(0), ElementsAre(70));
  members_[70].cpu_busy_fraction = 0.3;
  paces_[1] = 1;
  run_for(400);
  EXPECT_THAT(detector_.find_pacing_members(0), IsEmpty());
}

TEST_F(PacingDetectorTest, SaturatedMemberOfAGroupThatKeepsUpKeepsItsRange) {
  form_groups(4, 50);
  saturate_member(70, 0.97);
  paces_[2] = 0.5;
  run_for(300);
  EXPECT_THAT(detector_.find_pacing_members(0), IsEmpty());
}

TEST_F(PacingDetectorTest, NobodyIsBlamedWhileMostProcessorsAreBusy) {
  form_groups(4, 50);
  for (PacedMember& member : members_) member.cpu_busy_fraction = member.cpu_queue_length = 0.6;
  saturate_member(70, 0.5);
  run_for(300);
  EXPECT_THAT(detector_.find_pacing_members(0), IsEmpty());
}

TEST_F(PacingDetectorTest, LongQueueRevealsAStarvedMemberAmongBusyOnes) {
  form_groups(4, 50);
  for (PacedMember& member : members_) member.cpu_busy_fraction = member.cpu_queue_length = 0.6;
  saturate_member(70, 0.65);
  members_[70].cpu_queue_length = 4;
  run_for(60);
  EXPECT_THAT(detector_.find_pacing_members(kChangeSeconds), ElementsAre(70));
}

TEST_F(PacingDetectorTest, NobodyIsBlamedForAGroupThatItsDisksLimit) {
  form_groups(4, 50);
  for (PacedMember& member : members_) member.disk_busy_fraction = 0.97;
  saturate_member(70, 0.6);
  run_for(300);
  EXPECT_THAT(detector_.find_pacing_members(0), IsEmpty());
}

TEST_F(PacingDetectorTest, GroupGivesUpOneRangeAtATimeAndFewInAll) {
  form_groups(4, 50);
  for (const std::uint32_t index : {100, 101, 102}) members_[index].planned_record_count = 0;
  saturate_member(71, 0.6);
  saturate_member(120, 0.6);
  run_for(20);
  saturate_member(70, 0.6);
  run_for(60);
  EXPECT_THAT(detector_.find_pacing_members(kChangeSeconds), ElementsAre(71));
}

TEST_F(PacingDetectorTest, SmallGroupNeedsEveryMember) {
  form_groups(2, 4);
  saturate_member(1, 0.75);
  run_for(300);
  EXPECT_THAT(detector_.find_pacing_members(0), IsEmpty());
}

TEST_F(PacingDetectorTest, SlowdownNearTheEndIsAwaited) {
  form_groups(4, 50);
  run_for(540);
  saturate_member(70, 0.6);
  run_for(45);
  EXPECT_THAT(detector_.find_pacing_members(kChangeSeconds), IsEmpty());
}

TEST_F(PacingDetectorTest, SingleGroupIsComparedWithThePlan) {
  form_groups(1, 50);
  saturate_member(7, 0.7);
  run_for(70);
  EXPECT_THAT(detector_.find_pacing_members(kChangeSeconds), ElementsAre(7));
}

TEST_F(PacingDetectorTest, MembersWithoutARangeDoNotHideSaturatedDisks) {
  form_groups(4, 50);
  for (PacedMember& member : members_) member.disk_busy_fraction = 0.96;
  for (const std::uint32_t index : {50, 51}) members_[index] = {.member_index = index, .group_index = 1};
  saturate_member(70, 0.8);
  run_for(300);
  EXPECT_THAT(detector_.find_pacing_members(0), IsEmpty());
}

TEST_F(PacingDetectorTest, SeverelyStarvedMemberLosesItsRangeSoon) {
  form_groups(4, 50);
  run_for(100);
  saturate_member(70, 0.25);
  run_for(25);
  EXPECT_THAT(detector_.find_pacing_members(kChangeSeconds), ElementsAre(70));
}

TEST_F(PacingDetectorTest, SaturatedMemberIsNotChargedWhileItsGroupWaitsForALostOne) {
  form_groups(4, 50);
  run_for(100);
  saturate_member(70, 0);
  run_for(12);
  EXPECT_THAT(detector_.find_pacing_members(0), IsEmpty());
}

}  // namespace
}  // namespace pipesort::coordinator
