#include "coordinator/sort/forecast/pace_estimator.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

// Adds intervals of one second, and returns the time factor.
double run_for(PaceEstimator& pace, int seconds, double work_seconds, double busy_seconds = 1) {
  for (int count = 0; count < seconds; ++count) pace.add_interval({1, work_seconds, busy_seconds, work_seconds});
  return pace.get_time_factor();
}

TEST(PaceEstimatorTest, FollowsTheRecentPaceAndStaysFiniteWithoutProgress) {
  PaceEstimator pace(/*initial_factor=*/1.5, /*is_calibrated=*/true, /*predicted_seconds=*/50);
  EXPECT_DOUBLE_EQ(pace.get_time_factor(), 1.5);
  EXPECT_NEAR(run_for(pace, 100, 0.5), 2, 0.05);
  EXPECT_NEAR(run_for(pace, 100, 4), 0.25, 0.05);
  EXPECT_DOUBLE_EQ(run_for(pace, 1000, 0), 20);
  EXPECT_DOUBLE_EQ(run_for(pace, 10, -1), 20);
}

TEST(PaceEstimatorTest, MeasurementsReplaceTheModelAfterTwentySecondsOfAnyJob) {
  PaceEstimator pace(/*initial_factor=*/1, /*is_calibrated=*/true, /*predicted_seconds=*/3600);
  EXPECT_LT(run_for(pace, 1, 0.5), 1.06);
  EXPECT_DOUBLE_EQ(run_for(pace, 19, 0.5), 2);
}

TEST(PaceEstimatorTest, MeasurementsReplaceAnUncalibratedModelAtOnce) {
  PaceEstimator pace(/*initial_factor=*/1, /*is_calibrated=*/false, /*predicted_seconds=*/60);
  EXPECT_DOUBLE_EQ(run_for(pace, 2, 0.5), 2);
}

TEST(PaceEstimatorTest, WorkThatOnlyFillsBuffersDoesNotShortenTheRest) {
  PaceEstimator pace(/*initial_factor=*/1, /*is_calibrated=*/true, /*predicted_seconds=*/60);
  pace.add_interval({.elapsed_seconds = 1, .work_seconds = 4, .busy_seconds = 1, .transfer_seconds = 1});
  EXPECT_DOUBLE_EQ(run_for(pace, 5, 1), 1);
}

TEST(PaceEstimatorTest, DiskBoundPassInheritsOnlyTheSlownessOfTheDisks) {
  for (const auto& [busy_seconds, expected_factor] : {std::pair(0.1, 1.0), {0.75, 1.5}, {1, 2}}) {
    PaceEstimator pace(/*initial_factor=*/1, /*is_calibrated=*/true, /*predicted_seconds=*/60);
    run_for(pace, 30, 0.5, busy_seconds);
    EXPECT_NEAR(pace.get_later_time_factor(/*is_disk_bound=*/true), expected_factor, 1e-9);
    EXPECT_NEAR(pace.get_later_time_factor(/*is_disk_bound=*/false), 2, 1e-9);
  }
}

}  // namespace
}  // namespace pipesort::coordinator
