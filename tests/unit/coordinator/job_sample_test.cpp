#include "coordinator/sort/control/job_sample.h"

#include <gtest/gtest.h>

#include "plan/ranges/splitters.h"
#include "sort/partition/key_range.h"

namespace pipesort::coordinator {
namespace {

// Two workers have sampled all keys. Each quantile has one byte, and stands for 10 records.
class JobSampleTest : public testing::Test {
 protected:
  static pb::SampleSummary make_summary(const std::string& quantiles) {
    pb::SampleSummary summary;
    summary.set_quantiles(quantiles);
    summary.set_quantile_size(1);
    summary.set_quantile_weight(10);
    return summary;
  }

  JobSampleTest() {
    spec_.add_members()->set_worker("kept");
    spec_.add_members()->set_worker("lost");
    spec_.add_unfinished_ranges();
    spec_.add_inputs()->set_is_presorted(true);
    *summaries_[0].add_presorted_inputs() = make_summary("abcd");
    *summaries_[1].add_presorted_inputs() = make_summary("efgh");
  }

  void lose_worker() {
    spec_.mutable_members()->RemoveLast();
    *spec_.mutable_unfinished_ranges(0) = sort::make_key_range("c", "d");
    *spec_.add_unfinished_ranges() = sort::make_key_range("f", "");
  }

  pb::RoundSpec spec_;
  std::vector<pb::SampleSummary> summaries_{make_summary("aceg"), make_summary("bdfh")};
  JobSample sample_;
};

TEST_F(JobSampleTest, LaterRoundGetsTheUnfinishedKeysOfAllEarlierMembers) {
  EXPECT_FALSE(sample_.is_usable(spec_));
  sample_.store_quantiles(spec_, summaries_);
  lose_worker();
  ASSERT_TRUE(sample_.is_usable(spec_));
  std::vector<pb::SampleSummary> restored(1);
  sample_.restore_quantiles(spec_, restored);
  const std::vector<pb::KeyRange> ranges(spec_.unfinished_ranges().begin(), spec_.unfinished_ranges().end());
  EXPECT_EQ(plan::estimate_record_counts(restored, ranges), (std::vector<double>{20, 60}));
  EXPECT_EQ(restored[0].presorted_inputs_size(), 2);
}

TEST_F(JobSampleTest, RebuiltRecordsDoNotCountAsPresorted) {
  sample_.store_quantiles(spec_, summaries_);
  lose_worker();
  spec_.set_has_rebuilt_input(true);
  std::vector<pb::SampleSummary> restored(1);
  sample_.restore_quantiles(spec_, restored);
  ASSERT_EQ(restored[0].presorted_inputs_size(), 1);
  EXPECT_EQ(restored[0].presorted_inputs(0).quantiles(), "c");
}

TEST_F(JobSampleTest, SampleOfOnlySomeKeysIsNotKept) {
  lose_worker();
  sample_.store_quantiles(spec_, summaries_);
  EXPECT_FALSE(sample_.is_usable(spec_));
}

}  // namespace
}  // namespace pipesort::coordinator
