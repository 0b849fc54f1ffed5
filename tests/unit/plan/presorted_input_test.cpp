#include "plan/presorted_input.h"

#include <gmock/gmock.h>

#include "exchange/marker.h"
#include "plan/splitters.h"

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

TEST(DiskTimeWeightTest, UnsortedKeysAboveTheHistoryGetSmallerRangesAsFarAsSpaceAllows) {
  std::vector<pb::SampleSummary> summaries(6);
  const auto set_quantiles = [](pb::SampleSummary& summary, char first_key, char end_key) {
    summary.set_quantile_size(1);
    summary.set_quantile_weight(1);
    for (char key = first_key; key < end_key; ++key) summary.mutable_quantiles()->push_back(key);
  };
  set_quantiles(*summaries[0].add_presorted_inputs(), 0, 96);
  set_quantiles(summaries[0], 96, 120);
  const auto count_records = [&](double max_size_factor) {
    const std::vector<pb::KeyRange> all_keys(1);
    return estimate_record_counts(summaries,
                                  select_ranges(weigh_by_disk_time(summaries, 0.8, max_size_factor), all_keys));
  };
  EXPECT_THAT(count_records(2), testing::ElementsAre(24, 24, 24, 24, 12, 12));
  EXPECT_THAT(count_records(0.9), testing::Each(20));
}

}  // namespace
}  // namespace pipesort::plan
