#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

using JobPhasesTest = ClusterTest;

TEST_F(JobPhasesTest, TimeBeforeAFailoverStaysWithItsPhase) {
  constexpr double kStallSeconds = 5;
  generate_input(/*replica_count=*/2);
  start_sort_until(pb::RoundProgress::exchange);
  for (const auto& worker : cluster_.world.workers) worker->is_hung = true;
  cluster_.run_for(kStallSeconds);
  const pb::JobStatus before = get_leader().get_job_status("sort");
  ASSERT_EQ(before.phase(), "exchange");
  cluster_.stop_leader(1);
  for (const auto& worker : cluster_.world.workers) worker->is_hung = false;

  const pb::JobStatus after = cluster_.wait_for_job("sort");
  ASSERT_EQ(after.state(), pb::JobStatus::succeeded);
  EXPECT_EQ(after.phases().at("sample"), before.phases().at("sample"));
  EXPECT_GE(after.phases().at("exchange"), before.phases().at("exchange"));
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
