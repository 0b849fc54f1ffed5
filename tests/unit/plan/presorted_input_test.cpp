#include "plan/presorted_input.h"

#include <gtest/gtest.h>

#include "exchange/marker.h"

namespace pipesort::plan {
namespace {

TEST(MergeWindowTest, StepsFitAMarkerAndLeadStepsFitTheMemory) {
  for (const double retained_fraction : {1e-6, 0.01, 0.02, 0.03, 0.07, 0.6, 1e9}) {
    SCOPED_TRACE(retained_fraction);
    const MergeWindow window = choose_merge_window(/*presorted_fraction=*/1, retained_fraction);
    EXPECT_LT(count_merge_steps(window.step_fraction), exchange::kAllSteps - 1);
    EXPECT_EQ(window.lead_step_count > 0, retained_fraction >= 0.02);
    EXPECT_TRUE(window.lead_step_count == 0 || window.get_range_fraction(1) <= retained_fraction);
  }
}

}  // namespace
}  // namespace pipesort::plan
