#include "coordinator/sort/forecast/remaining_work.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

// Four members with two disks of 1 byte per second. Each pass moves 200 bytes per member, and takes 100 s.
class RemainingWorkTest : public testing::Test {
 protected:
  RemainingWorkTest() {
    pb::RoundCosts& costs = work_.costs;
    for (pb::ResourceUse* use : {costs.mutable_first_read(), costs.mutable_second_read(), costs.mutable_spill(),
                                 costs.mutable_run_read(), costs.mutable_output()}) {
      use->set_disks(100);
      use->set_disk_bytes(200);
    }
    for (std::uint32_t index = 0; index < 4; ++index) {
      work_.members.push_back({.member_index = index,
                               .disks = {2, {.first_read_bytes = 100, .second_read_bytes = 50}},
                               .output_bytes = 100,
                               .final_output_bytes = 40});
    }
  }

  double estimate_seconds(double time_factor = 1) const {
    return estimate_work_seconds(work_, rates_).get_total(time_factor, time_factor);
  }

  RemainingWork work_{.input_bytes = 200, .output_bytes = 200};
  RoundRates rates_{4, std::vector<DiskRate>(2, {1, 1})};
};

TEST_F(RemainingWorkTest, EachPassTakesTheTimeOfTheModel) {
  EXPECT_DOUBLE_EQ(estimate_seconds(), 200);
  EXPECT_DOUBLE_EQ(estimate_seconds(/*time_factor=*/0.5), 100);
  EXPECT_FALSE(estimate_work_seconds(work_, rates_).has_tail_worker(1));
  work_.costs.mutable_output()->set_link(800);
  EXPECT_DOUBLE_EQ(estimate_seconds(), 500);
  for (MemberWork& member : work_.members) member.disks.assign(2, {.second_read_bytes = 50});
  EXPECT_DOUBLE_EQ(estimate_seconds(), 400);
}

TEST_F(RemainingWorkTest, SlowDiskPacesBothPassesOfUnreplicatedInput) {
  rates_[2][1].current = 0.25;
  EXPECT_DOUBLE_EQ(estimate_seconds(), 100 / 0.25 + 50 / 0.25 + 40 / (7.25 / 4));
  EXPECT_DOUBLE_EQ(estimate_seconds(/*time_factor=*/1.5), estimate_seconds());
  EXPECT_TRUE(estimate_work_seconds(work_, rates_).has_tail_worker(1.5));
}

TEST_F(RemainingWorkTest, FinalOutputDoesNotHideTheWaitForTheLastSecondReads) {
  for (MemberWork& member : work_.members) {
    member = {.member_index = member.member_index,
              .disks = {2, {.second_read_bytes = 5}},
              .output_bytes = 100,
              .final_output_bytes = 90};
  }
  EXPECT_FALSE(estimate_work_seconds(work_, rates_).has_tail_worker(1));
  rates_[2][1].current = 0.25;
  EXPECT_TRUE(estimate_work_seconds(work_, rates_).has_tail_worker(1));
}

TEST_F(RemainingWorkTest, SlowDiskOfReplicatedInputCostsItsShareOfTheBandwidth) {
  rates_[2][1].current = 0.25;
  work_.reads_per_moved_byte = 1;
  EXPECT_DOUBLE_EQ(estimate_seconds(), 200 * 8 / 7.25);
}

TEST_F(RemainingWorkTest, StragglersPaceBothPassesAtTheirMeasuredRates) {
  WorkSeconds seconds = estimate_work_seconds(work_, rates_);
  seconds.measured = {.scan = 160, .merge = 400};
  EXPECT_DOUBLE_EQ(seconds.get_total(0.5, 0.5), 560);
  EXPECT_TRUE(seconds.has_tail_worker(1));
}

TEST_F(RemainingWorkTest, SlowLinkPacesBothPassesExceptForTheFinalOutput) {
  work_.members[2].link_seconds = {.scan = 500, .merge = 300};
  EXPECT_DOUBLE_EQ(estimate_seconds(), 500 + 300 + 20);
  EXPECT_DOUBLE_EQ(estimate_seconds(/*time_factor=*/1.5), estimate_seconds());
  EXPECT_TRUE(estimate_work_seconds(work_, rates_).has_tail_worker(1));
}

TEST_F(RemainingWorkTest, RebuildingCostsTimeOnlyWhileLostInputIsLeft) {
  work_.costs.mutable_rebuild()->set_disks(60);
  work_.rebuild_bytes = 4 * 40;
  EXPECT_DOUBLE_EQ(predict_mean_seconds(work_).scan, 100);
  for (MemberWork& member : work_.members) member.rebuild_bytes = 20;
  EXPECT_DOUBLE_EQ(predict_mean_seconds(work_).scan, 100 + 10 + 60.0 / 2);
}

TEST_F(RemainingWorkTest, NoPeerReadsTheRunsOfASlowDisk) {
  for (MemberWork& member : work_.members) member.disks.assign(2, {.run_bytes = 50});
  rates_[2][1].current = 0.25;
  work_.reads_per_moved_byte = 1;
  EXPECT_DOUBLE_EQ(estimate_seconds(), 50 / 0.25);
}

TEST_F(RemainingWorkTest, SlowMemberWritesAndReadsItsOwnRuns) {
  work_.reads_per_moved_byte = 1;
  work_.members[2].spill_bytes = 200;
  rates_[2].assign(2, {1, 0.25});
  EXPECT_GT(estimate_seconds(), 2 * 200 / 0.5);
}

TEST_F(RemainingWorkTest, LowRatesAndThePaceThatTheyCauseCountOnce) {
  rates_.assign(4, std::vector<DiskRate>(2, {1, 0.25}));
  EXPECT_DOUBLE_EQ(estimate_seconds(/*time_factor=*/2), 4 * 200);
  EXPECT_DOUBLE_EQ(estimate_seconds(/*time_factor=*/5), 5 * 200);
}

TEST_F(RemainingWorkTest, SmallerExpectedSpillIsNoProgress) {
  RemainingWork end = work_;
  work_.members[0].spill_bytes = 400;
  end.members[0].spill_bytes = 100;
  end.members[0].spilled_bytes = 40;
  EXPECT_NEAR(predict_mean_seconds(correct_spills(work_, end)).scan - predict_mean_seconds(end).scan, 40.0 / 8, 1e-9);
}

TEST_F(RemainingWorkTest, RoundWithoutUsableDisksHasNoEstimate) {
  rates_.assign(4, std::vector<DiskRate>(2));
  EXPECT_EQ(estimate_seconds(), 0);
}

TEST_F(RemainingWorkTest, DiskRatesScaleOnlyAPassThatTheDisksLimit) {
  rates_.assign(4, std::vector<DiskRate>(2, {100, 50}));
  work_.costs.mutable_output()->set_link(800);
  EXPECT_DOUBLE_EQ(estimate_seconds(), 2 * 100 + 400);
}

}  // namespace
}  // namespace pipesort::coordinator
