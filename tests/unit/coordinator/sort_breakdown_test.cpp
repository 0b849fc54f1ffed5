#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

class SortBreakdownTest : public ClusterTest {
 protected:
  SortBreakdownTest() { generate_input(/*replica_count=*/2); }

  static void expect_durations_add_up(const pb::JobStatus& status) {
    const pb::SortBreakdown& breakdown = status.breakdown();
    EXPECT_NEAR(breakdown.queued_seconds() + breakdown.kept_round_seconds() + breakdown.discarded_round_seconds() +
                    breakdown.between_rounds_seconds() + breakdown.before_commit_seconds(),
                status.elapsed_seconds(), 1e-6);
  }

  // Checks the durations at each step.
  pb::JobStatus wait_for_sort() {
    cluster_.run_until("the sort ends", [&] {
      if (!cluster_.has_leader()) return false;
      const pb::JobStatus status = get_leader().get_job_status("sort");
      if (status.has_breakdown()) expect_durations_add_up(status);
      return get_leader().is_job_finished("sort");
    });
    return get_leader().get_job_status("sort");
  }
};

TEST_F(SortBreakdownTest, FinishedSortKeepsItsBreakdownAcrossAFailoverButNotInLists) {
  start_sort_until(pb::RoundProgress::exchange);
  const pb::SortBreakdown breakdown = wait_for_sort().breakdown();
  ASSERT_EQ(breakdown.rounds_size(), 1);
  const pb::RoundBreakdown& round = breakdown.rounds(0);
  EXPECT_EQ(round.outcome(), pb::RoundBreakdown::complete);
  EXPECT_EQ(round.timelines_size(), kWorkerCount);
  ASSERT_EQ(round.phases_size(), 5);
  EXPECT_TRUE(std::ranges::all_of(round.phases(), &pb::PhaseBreakdown::has_all_seconds));
  EXPECT_TRUE(std::ranges::is_sorted(round.phases(), {}, &pb::PhaseBreakdown::all_seconds));
  EXPECT_GT(breakdown.limit_seconds(), 0);

  cluster_.stop_leader(0);
  cluster_.step();
  const pb::SortBreakdown restored = get_leader().get_job_status("sort").breakdown();
  EXPECT_EQ(restored.DebugString(), breakdown.DebugString());
  EXPECT_FALSE(restored.is_incomplete());
  const pb::JobList list = get_leader().list_jobs();
  EXPECT_TRUE(std::ranges::none_of(list.jobs(), &pb::JobStatus::has_breakdown));
}

TEST_F(SortBreakdownTest, RoundThatLosesAWorkerBeforeItsMergeIsDiscarded) {
  start_sort_until(pb::RoundProgress::exchange);
  cluster_.stop_worker(1);
  const pb::SortBreakdown breakdown = wait_for_sort().breakdown();
  ASSERT_EQ(breakdown.rounds_size(), 2);
  const pb::RoundBreakdown& first = breakdown.rounds(0);
  EXPECT_EQ(first.outcome(), pb::RoundBreakdown::discarded);
  EXPECT_THAT(first.reason(), testing::HasSubstr(first.timelines(1).worker()));
  EXPECT_GT(first.timelines(1).left_ms(), 0);
  EXPECT_EQ(breakdown.discarded_round_seconds(), first.end_seconds() - first.start_seconds());
  EXPECT_EQ(breakdown.rounds(1).outcome(), pb::RoundBreakdown::complete);
  EXPECT_EQ(breakdown.rounds(1).worker_count(), kWorkerCount - 1);
}

TEST_F(SortBreakdownTest, RoundSaysHowMuchLostInputItRebuilds) {
  pb::JobRequest generate = make_generate_request("protected", kRecordCount, 0);
  generate.mutable_generate()->set_parity(true);
  cluster_.run_job(generate);
  cluster_.stop_worker(1);
  get_leader().submit_job(make_sort_request("sort", "protected", "output"));
  const pb::SortBreakdown breakdown = wait_for_sort().breakdown();
  EXPECT_EQ(breakdown.rounds().rbegin()->rebuilt_input_bytes(), kRecordCount * kRecordSize / kWorkerCount);
}

TEST_F(SortBreakdownTest, FailoverLosesOnlyTheEarlierTimesOfTheRunningRound) {
  start_sort_until(pb::RoundProgress::exchange);
  cluster_.stop_leader(/*outage_seconds=*/1);
  const pb::SortBreakdown breakdown = wait_for_sort().breakdown();
  EXPECT_TRUE(breakdown.is_incomplete());
  EXPECT_GT(breakdown.limit_seconds(), 0);
  ASSERT_EQ(breakdown.rounds_size(), 1);
  EXPECT_GE(breakdown.rounds(0).resumed_seconds(), 1);
  EXPECT_FALSE(breakdown.rounds(0).phases(0).has_first_seconds());
}

TEST_F(SortBreakdownTest, CancelledRoundIsDiscarded) {
  start_sort_until(pb::RoundProgress::exchange);
  const pb::JobStatus status = get_leader().cancel_job("sort");
  expect_durations_add_up(status);
  EXPECT_EQ(status.breakdown().rounds(0).outcome(), pb::RoundBreakdown::discarded);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
