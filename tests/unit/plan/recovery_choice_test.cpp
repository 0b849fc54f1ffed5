#include "plan/recovery_choice.h"

#include <gtest/gtest.h>

namespace pipesort::plan {
namespace {

// A round takes `scan_seconds` for its scan, and twice that to merge all records.
bool should_restart(const RoundLoss& loss, double scan_seconds = 100) {
  const auto predict_round = [&](double sorted_fraction) {
    pb::Prediction prediction;
    pb::PlanPhase& phase = *prediction.add_phases();
    phase.set_name("exchange");
    phase.set_seconds(scan_seconds);
    prediction.set_seconds(scan_seconds * (1 + 2 * sorted_fraction));
    return prediction;
  };
  return predict_recovery(loss, predict_round).should_restart();
}

TEST(RecoveryChoiceTest, RestartsWhileLessThanARecoveryRoundIsDone) {
  EXPECT_TRUE(should_restart({.remaining_seconds = 210, .lost_fraction = 0.01}));
  EXPECT_FALSE(should_restart({.remaining_seconds = 190, .lost_fraction = 0.01}));
}

TEST(RecoveryChoiceTest, CountsTheBusiestAdopter) {
  EXPECT_TRUE(should_restart({.remaining_seconds = 190, .lost_fraction = 0.01, .adopter_load = 0.2}));
}

TEST(RecoveryChoiceTest, KeptOutputShortensTheNewRound) {
  EXPECT_FALSE(should_restart({.remaining_seconds = 170, .lost_fraction = 0.01, .kept_fraction = 0.2}));
  EXPECT_TRUE(should_restart({.remaining_seconds = 170, .lost_fraction = 0.01, .kept_fraction = 0.4}));
}

TEST(RecoveryChoiceTest, RestartsARecoveryRoundAlmostUntilItsEnd) {
  EXPECT_TRUE(should_restart({.remaining_seconds = 10, .sorted_fraction = 0.01, .lost_fraction = 0.0001}));
}

TEST(RecoveryChoiceTest, KeepsAShortRound) {
  EXPECT_FALSE(should_restart({.remaining_seconds = 1.5, .lost_fraction = 0.01}, /*scan_seconds=*/0.5));
}

}  // namespace
}  // namespace pipesort::plan
