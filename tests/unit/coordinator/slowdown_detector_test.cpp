#include "coordinator/sort/control/slowdown_detector.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kMemberCount = 5;
constexpr std::uint32_t kSlowIndex = 2;
constexpr double kRate = 800;
constexpr double kRoundSeconds = 600;

class SlowdownDetectorTest : public testing::Test {
 protected:
  SlowdownDetectorTest() {
    for (std::uint32_t index = 0; index < kMemberCount; ++index)
      states_.push_back({.member_index = index,
                         .bytes_per_second = kRate,
                         .remaining_fraction = 0.5,
                         .remaining_bytes = 0.5 * kRate * kRoundSeconds});
  }

  void slow_down(double pace) {
    states_[kSlowIndex].bytes_per_second = pace * kRate;
    states_[kSlowIndex].has_slow_disk = true;
  }

  // Returns the first result within `duration_seconds`.
  std::optional<DiskSlowdown> run_ticks(double duration_seconds = 60, bool is_truncated = false) {
    if (!detector_) detector_.emplace(work_, kRoundSeconds, /*change_seconds=*/6);
    for (const double end_seconds = seconds_ + duration_seconds; seconds_ < end_seconds; seconds_ += 0.5) {
      if (const auto slowdown = detector_->find_slowdown(states_, seconds_, is_truncated)) return slowdown;
    }
    return std::nullopt;
  }

  std::vector<PlannedDiskWork> work_{kMemberCount, {.own_bytes = kRate * kRoundSeconds, .bytes_per_second = kRate}};
  std::vector<DiskWorkState> states_;
  std::optional<SlowdownDetector> detector_;
  double seconds_ = 0;
};

TEST_F(SlowdownDetectorTest, OneSlowDiskOfFourEndsTheRound) {
  slow_down(0.8);
  const DiskSlowdown slowdown = run_ticks().value();
  EXPECT_EQ(slowdown.member_index, kSlowIndex);
  EXPECT_DOUBLE_EQ(slowdown.relative_rate, 0.8);
  EXPECT_FALSE(slowdown.is_severe);
}

TEST_F(SlowdownDetectorTest, ShortSlowdownsDoNotAddUp) {
  for (int count = 0; count < 10; ++count) {
    slow_down(0.8);
    EXPECT_FALSE(run_ticks(10));
    slow_down(1);
    EXPECT_FALSE(run_ticks(1));
  }
}

TEST_F(SlowdownDetectorTest, DisksThatWereSlowInThePlanDoNotCount) {
  work_[kSlowIndex].bytes_per_second = 0.2 * kRate;
  slow_down(0.2);
  EXPECT_FALSE(run_ticks());
}

TEST_F(SlowdownDetectorTest, SeverelySlowMemberCountsUnlessTheJobNeedsIt) {
  work_[kSlowIndex].bytes_per_second = 0.1 * kRate;
  slow_down(0.1);
  EXPECT_TRUE(run_ticks().value().is_severe);
  detector_.value().keep_member(kSlowIndex);
  EXPECT_FALSE(run_ticks());
}

TEST_F(SlowdownDetectorTest, LowRateOfIdleDisksIsNoise) {
  slow_down(0.01);
  states_[kSlowIndex].busy_fraction = 0.1;
  EXPECT_FALSE(run_ticks());
}

TEST_F(SlowdownDetectorTest, SeverelySlowMemberStaysIfItsRemovalCostsMore) {
  work_.clear();
  slow_down(0.1);
  states_[kSlowIndex].removal_seconds = 5 * kRoundSeconds;
  EXPECT_FALSE(run_ticks());
  states_[kSlowIndex].removal_seconds = 4 * kRoundSeconds;
  EXPECT_TRUE(run_ticks().value().is_severe);
}

TEST_F(SlowdownDetectorTest, QueuedWritesAreAwaitedForAsLongAsARemovalCosts) {
  slow_down(0.01);
  states_[kSlowIndex].remaining_fraction = states_[kSlowIndex].remaining_bytes = 0;
  states_[kSlowIndex].is_syncing = true;
  states_[kSlowIndex].removal_seconds = 20;
  EXPECT_FALSE(run_ticks(30));
  EXPECT_TRUE(run_ticks(5).value().is_severe);
}

TEST_F(SlowdownDetectorTest, SlowdownOfAllMembersDoesNotCount) {
  for (DiskWorkState& state : states_) state = {state.member_index, 0.1 * kRate, /*has_slow_disk=*/true};
  EXPECT_FALSE(run_ticks());
}

TEST_F(SlowdownDetectorTest, LowRateWithoutASlowDiskIsNoise) {
  states_[kSlowIndex].bytes_per_second = 0.8 * kRate;
  EXPECT_FALSE(run_ticks());
}

TEST_F(SlowdownDetectorTest, MildSlowdownCountsOnceSaturatedDisksHaveLostEnoughTime) {
  states_[kSlowIndex].bytes_per_second = 0.7 * kRate;
  states_[kSlowIndex].busy_fraction = 0.7;
  EXPECT_FALSE(run_ticks(300));
  states_[kSlowIndex].busy_fraction = 1;
  EXPECT_FALSE(run_ticks(50));
  // A short recovery does not erase the evidence.
  states_[kSlowIndex].bytes_per_second = kRate;
  EXPECT_FALSE(run_ticks(2));
  states_[kSlowIndex].bytes_per_second = 0.7 * kRate;
  EXPECT_TRUE(run_ticks(15).value().is_mild);
}

TEST_F(SlowdownDetectorTest, DisksWithSpareTimeMaySlowDown) {
  for (PlannedDiskWork& work : work_) work.own_bytes /= 2;
  slow_down(0.6);
  EXPECT_FALSE(run_ticks());
  slow_down(0.4);
  EXPECT_TRUE(run_ticks());
}

TEST_F(SlowdownDetectorTest, ReadsThatOthersTakeOverCauseNoDelay) {
  for (PlannedDiskWork& work : work_) std::swap(work.own_bytes, work.fetchable_bytes);
  slow_down(0.3);
  EXPECT_FALSE(run_ticks());
}

TEST_F(SlowdownDetectorTest, RoundThatIsNearlyDoneContinues) {
  slow_down(0.8);
  states_[kSlowIndex].remaining_fraction = 0.05;
  EXPECT_FALSE(run_ticks());
}

TEST_F(SlowdownDetectorTest, TruncatedRoundDropsOnlyASeverelySlowMember) {
  slow_down(0.3);
  EXPECT_FALSE(run_ticks(60, /*is_truncated=*/true));
  slow_down(0.01);
  // The others have their results.
  states_ = {states_[kSlowIndex]};
  EXPECT_TRUE(run_ticks(5, /*is_truncated=*/true).value().is_severe);
}

}  // namespace
}  // namespace pipesort::coordinator
