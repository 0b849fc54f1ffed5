#include "plan/ranges/presorted_input.h"

#include <gmock/gmock.h>

#include "exchange/marker.h"
#include "plan/ranges/splitters.h"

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

TEST(DiskTimeWeightTest, FewUnsortedKeysAreSpreadOverMoreRanges) {
  std::vector<pb::SampleSummary> summaries(1);
  summaries[0].set_quantile_weight(1);
  summaries[0].add_presorted_inputs()->set_quantile_weight(1);
  for (const auto& [presorted_fraction, expected_weight] : {std::pair(0.5, 2), {0.9, 3}, {0.99, 10}}) {
    const pb::SampleSummary summary = weigh_by_disk_time(summaries, presorted_fraction, /*max_size_factor=*/2).front();
    EXPECT_NEAR(summary.quantile_weight() / summary.presorted_inputs(0).quantile_weight(), expected_weight, 0.1);
  }
}

}  // namespace
}  // namespace pipesort::plan
