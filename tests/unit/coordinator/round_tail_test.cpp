#include "coordinator/sort/control/round_tail.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

// A distribution round on 400 members, each of which is planned to scan 10,000 records per second.
class DistributionTailTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kMemberCount = 400;

  static pb::RoundPlan make_plan() {
    pb::RoundPlan plan;
    plan.set_kind(pb::distribution_round);
    plan.set_predicted_scan_seconds(100);
    for (std::uint32_t index = 0; index < kMemberCount; ++index) plan.add_members();
    return plan;
  }

  // After 50 s, `late_count` members have scanned `late_record_count` records and have 1,000,000 left. The others have
  // finished after 20,000.
  RoundTail describe_tail(std::uint32_t late_count, std::uint64_t late_record_count) {
    const plan::SortShape shape{.record_count = 400'000'000, .record_size = 100, .input_column_count = 14};
    for (std::uint32_t index = 0; index < kMemberCount; ++index) {
      pb::TaskReport report;
      pb::RoundProgress& progress = *report.mutable_round_progress();
      progress.set_is_scan_complete(index >= late_count);
      progress.set_scanned_record_count(index < late_count ? late_record_count : 20'000);
      progress.add_backlogs()->set_first_read_bytes(index < late_count ? 100'000'000 : 0);
      members_.apply_report(index, report);
    }
    return describe_round_tail(shape, plan_, members_, /*elapsed_seconds=*/50);
  }

  SortParameters parameters_;
  WorkerMap workers_;
  pb::RoundPlan plan_ = make_plan();
  RoundMembers members_{parameters_, workers_, plan_};
};

TEST_F(DistributionTailTest, TailBeginsWhenASixteenthOfTheMembersAreSending) {
  EXPECT_EQ(describe_tail(/*late_count=*/26, /*late_record_count=*/0).members.size(), 0);
  EXPECT_EQ(describe_tail(/*late_count=*/25, /*late_record_count=*/0).members.size(), 25);
}

TEST_F(DistributionTailTest, IdleTimeOfFinishedMembersDoesNotRaiseThePriceOfATakeover) {
  const RoundTail tail = describe_tail(/*late_count=*/2, /*late_record_count=*/1'000'000);
  EXPECT_EQ(tail.typical_rate, 10'000);
  EXPECT_NEAR(tail.members.at(0).takeover_seconds, 7.1, 0.1);
}

TEST_F(DistributionTailTest, PlannedRateThatNoMemberHasReachedIsIgnored) {
  EXPECT_EQ(describe_tail(/*late_count=*/2, /*late_record_count=*/0).typical_rate, 400);
}

}  // namespace
}  // namespace pipesort::coordinator
