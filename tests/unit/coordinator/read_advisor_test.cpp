#include "coordinator/sort/control/read_advisor.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

// One member has five disks, of which the first two may be slow.
class ReadAdvisorTest : public testing::Test {
 protected:
  static pb::RoundPlan make_plan() {
    pb::RoundPlan plan;
    plan.add_members()->set_worker("worker");
    return plan;
  }

  ReadAdvisorTest() {
    workers_["worker"].disks.resize(5);
    report_rates(2e6, 50e6);
    advisor_.mark_sent(/*seconds=*/0);
  }

  void report_rates(float first_rate, float second_rate) {
    pb::TaskReport report;
    for (const float rate : {first_rate, second_rate, 2e8F, 2e8F, 2e8F}) {
      pb::DiskBacklog& backlog = *report.mutable_round_progress()->add_backlogs();
      backlog.set_bytes_per_second(rate);
      backlog.set_first_read_bytes(1);
    }
    members_.apply_report(0, report);
    advisor_.update_advice();
  }

  bool is_update_due() const { return advisor_.is_update_due(/*seconds=*/10); }

  SortParameters parameters_;
  WorkerMap workers_;
  pb::RoundPlan plan_ = make_plan();
  RoundMembers members_{parameters_, workers_, plan_};
  ReadAdvisor advisor_{parameters_, workers_, plan_, members_};
};

TEST_F(ReadAdvisorTest, UpdateIsDueWhenHungDiskFallsBelowAnotherSlowDisk) {
  report_rates(2e6, 1e6);
  EXPECT_TRUE(is_update_due());
  EXPECT_EQ(advisor_.get_common_advice().slow_disks(0).disk_index(), 1);
  advisor_.mark_sent(/*seconds=*/0);
  report_rates(2e6, 1e3);
  EXPECT_FALSE(is_update_due());
}

TEST_F(ReadAdvisorTest, NoUpdateIsDueWhenSimilarSlowDisksSwap) {
  report_rates(2e6, 1.5e6);
  EXPECT_FALSE(is_update_due());
}

TEST_F(ReadAdvisorTest, UpdateIsDueWhenDiskLeavesOrJoinsSlowDisks) {
  report_rates(2e6, 2e8);
  EXPECT_TRUE(is_update_due());
  advisor_.mark_sent(/*seconds=*/0);
  EXPECT_FALSE(is_update_due());
  report_rates(2e6, 50e6);
  EXPECT_TRUE(is_update_due());
}

}  // namespace
}  // namespace pipesort::coordinator
