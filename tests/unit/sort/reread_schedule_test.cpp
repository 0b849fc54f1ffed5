#include "sort/partition/reread_schedule.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

namespace pipesort::sort {
namespace {

// Returns the most that a receiver holds, if senders are as far ahead of its merge as they may be.
double find_peak_memory(const RereadSchedule& schedule) {
  constexpr int kChunkCount = 20'000;
  std::vector<double> withheld_by_step(schedule.get_step_count() + schedule.lookahead_step_count + 1);
  double held = 1 - schedule.spilled_fraction;
  for (int index = 0; index < kChunkCount; ++index) {
    const std::uint32_t step = schedule.choose_step((index + 0.5) / kChunkCount);
    if (step == 0) continue;
    const double withheld = (1 - get_cut_fraction(step, schedule.step_fraction)) / kChunkCount;
    withheld_by_step.at(step) += withheld;
    held -= withheld;
  }
  double peak = held;
  for (std::uint32_t step = 1; step < schedule.lookahead_step_count; ++step) held += withheld_by_step[step];
  for (std::uint32_t step = 1; step <= schedule.get_step_count(); ++step) {
    // The merge waits at the cut of `step`.
    held += withheld_by_step[step + schedule.lookahead_step_count - 1];
    peak = std::max(peak, held - (1 - schedule.spilled_fraction) * get_cut_fraction(step, schedule.step_fraction));
  }
  return peak;
}

TEST(RereadScheduleTest, SecondReadsOfEveryCandidateFitInTheMemoryThatTheMergeHasFreed) {
  for (const double retained_fraction : {0.05, 0.2, 0.37, 0.47, 0.6, 0.95, 3.0}) {
    const auto check_schedule = [&](const RereadSchedule& schedule) {
      EXPECT_LE(find_peak_memory(schedule), retained_fraction + 0.002) << schedule.merged_fraction;
      EXPECT_LE(schedule.get_reread_fraction() + schedule.spilled_fraction, 1.001);
    };
    for (const double withheld_fraction : {0.3, 0.6}) {
      check_schedule(
          choose_reread_schedule({.retained_fraction = retained_fraction}, [&](const RereadSchedule& candidate) {
            check_schedule(candidate);
            return std::abs(candidate.get_withheld_fraction() - withheld_fraction);
          }));
    }
  }
}

TEST(RereadScheduleTest, RereadFractionIsNearTheLogarithmOfTheRetainedFraction) {
  for (const double retained_fraction : {0.5, 0.6, 0.8}) {
    const RereadSchedule schedule = choose_reread_schedule({.retained_fraction = retained_fraction});
    EXPECT_NEAR(schedule.get_reread_fraction() + 2.06 * schedule.spilled_fraction, 0.02 - std::log(retained_fraction),
                0.02);
    EXPECT_LT(schedule.spilled_fraction, 0.01);
  }
}

}  // namespace
}  // namespace pipesort::sort
