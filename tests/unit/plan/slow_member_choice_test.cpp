#include "plan/slow_member_choice.h"

#include <gtest/gtest.h>

namespace pipesort::plan {
namespace {

// 32 members with 420 MB each, and a link at a tenth of its rate.
class SlowMemberChoiceTest : public testing::Test {
 protected:
  SlowMemberChoiceTest() {
    shape_.record_count = 134'400'000;
    shape_.record_size = 100;
    shape_.input_replica_count = shape_.output_replica_count = 1;
    shape_.has_output_parity = true;
    shape_.input_column_count = 14;
    round_.slowness.set_bytes_per_second(3.1e6);
    round_.slowness.set_needed_bytes_per_second(14e6);
  }

  void set_unmerged_fraction(double fraction) {
    round_.scanned_fraction = 1;
    round_.unreceived_fraction = 0;
    round_.unmerged_fraction = fraction;
  }

  SortShape shape_;
  SlowMemberRound round_{.member_count = 32, .scan_seconds = 21, .merge_seconds = 42};
};

TEST_F(SlowMemberChoiceTest, MemberStaysOnlyNearTheEnd) {
  for (const pb::Slowness::Part part : {pb::Slowness::link, pb::Slowness::cpu}) {
    round_.slowness.set_part(part);
    set_unmerged_fraction(0.45);
    EXPECT_TRUE(is_removal_faster(shape_, round_));
    set_unmerged_fraction(0.1);
    EXPECT_FALSE(is_removal_faster(shape_, round_));
  }
}

TEST_F(SlowMemberChoiceTest, OnlyHolderLeavesOnlyIfThatRelievesItsLink) {
  round_.has_irreplaceable_input = true;
  EXPECT_TRUE(is_removal_faster(shape_, round_));
  shape_.has_output_parity = false;
  EXPECT_FALSE(is_removal_faster(shape_, round_));
}

}  // namespace
}  // namespace pipesort::plan
