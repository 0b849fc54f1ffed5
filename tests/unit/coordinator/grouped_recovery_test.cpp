#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

// A sort with merge groups whose forecast exceeds the repair delay.
class GroupedRecoveryTest : public ClusterTest {
 protected:
  static constexpr std::size_t kGroupedWorkerCount = 8;
  static constexpr double kVerySlowDiskBytesPerSecond = 2e4;

  GroupedRecoveryTest() : ClusterTest(make_short_timeouts(), kVerySlowDiskBytesPerSecond, kGroupedWorkerCount) {}

  // With the default, the merge takes longer than a rebuild of the input.
  void start_merge(std::uint32_t replica_count = 4) {
    pb::JobRequest generate = make_generate_request("input", 2 * kRecordCount, 0);
    generate.mutable_generate()->set_parity(true);
    ASSERT_EQ(cluster_.run_job(generate).state(), pb::JobStatus::succeeded);
    pb::JobRequest request = make_sort_request("sort", "input", "output");
    request.set_priority(3);
    request.mutable_sort()->set_replica_count(replica_count);
    request.mutable_sort()->set_exchange_route(pb::ExchangeRoute::grouped);
    get_leader().submit_job(request);
    cluster_.run_until("the merge starts", [&] { return get_leader().get_job_status("sort").phase() == "merge"; });
  }

  std::uint64_t count_events(const std::string& kind) { return get_counter(get_leader().get_job_status("sort"), kind); }

  void wait_for_event(const std::string& kind, std::uint64_t count) {
    cluster_.run_until("event " + kind, [&] { return count_events(kind) >= count; });
  }

  // Stops the workers, and returns when the sort has planned its next round or waits for a repair.
  void lose_workers(const std::vector<std::size_t>& indexes) {
    const auto count_decisions = [this] { return count_events("recovery_round") + count_events("input_repair_wait"); };
    const std::uint64_t decision_count = count_decisions();
    cluster_.stop_workers_together(indexes);
    cluster_.run_until("the sort has reacted", [&] { return count_decisions() > decision_count; });
  }

  std::vector<pb::JobStatus> list_input_repairs() {
    std::vector<pb::JobStatus> repairs;
    for (const pb::JobList list = get_leader().list_jobs(); const pb::JobStatus& status : list.jobs()) {
      if (status.job_id().starts_with("input-repair-")) repairs.push_back(status);
    }
    return repairs;
  }

  pb::JobStatus expect_success() {
    pb::JobStatus status = cluster_.wait_for_job("sort");
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
    return status;
  }
};

TEST_F(GroupedRecoveryTest, FirstLossDoesNotStopTheSortForARepair) {
  start_merge();
  lose_workers({0});
  EXPECT_EQ(get_counter(expect_success(), "input_repair_wait"), 0);
  EXPECT_THAT(list_input_repairs(), testing::IsEmpty());
}

TEST_F(GroupedRecoveryTest, RepairsOfTheInputLetTheSortOutlastFourLosses) {
  start_merge();
  for (std::size_t index = 0; index < 4; ++index) {
    lose_workers({index});
    if (index % 2 == 0) continue;
    EXPECT_EQ(count_events("input_repair_wait"), index / 2 + 1);
    wait_for_event("recovery_round", count_events("recovery_round") + 1);
  }
  EXPECT_EQ(get_counter(expect_success(), "input_wait"), 0);
  const std::vector<pb::JobStatus> repairs = list_input_repairs();
  ASSERT_EQ(repairs.size(), 2);
  for (const pb::JobStatus& repair : repairs) {
    EXPECT_EQ(repair.state(), pb::JobStatus::succeeded) << repair.error().message();
    EXPECT_EQ(repair.request().priority(), 3);
  }
}

TEST_F(GroupedRecoveryTest, SortThatEndsSoonerThanTheRepairDoesNotWaitForIt) {
  // The worker that is lost then has a replica of all input.
  for (std::size_t index = 2; index < kGroupedWorkerCount; ++index) cluster_.stop_worker(index);
  cluster_.run_for(2 * kFailureTimeoutSeconds);
  generate_input(2);
  for (std::size_t index = 2; index < kGroupedWorkerCount; ++index) cluster_.restart_worker(index);
  cluster_.run_for(kFailureTimeoutSeconds);
  pb::JobRequest request = make_sort_request("sort", "input", "output");
  request.mutable_sort()->set_exchange_route(pb::ExchangeRoute::grouped);
  get_leader().submit_job(request);
  cluster_.run_until("the merge starts", [&] { return get_leader().get_job_status("sort").phase() == "merge"; });
  lose_workers({0});
  EXPECT_EQ(get_counter(expect_success(), "input_repair_wait"), 0);
}

class LostRackTest : public GroupedRecoveryTest, public testing::WithParamInterface<std::uint64_t> {};

// The second size has a reserve, which is too small for a repair of the largest records.
INSTANTIATE_TEST_SUITE_P(MemoryBytes, LostRackTest, testing::Values(256 * kMiB, 1500 * kMiB));

TEST_P(LostRackTest, SortDoesNotStopForARepair) {
  for (const auto& worker : cluster_.world.workers) {
    worker->memory_bytes = GetParam();
    worker->rack = fmt::format("rack{}", worker->index / 2);
    cluster_.restart_worker(worker->index);
  }
  cluster_.run_for(1);
  pb::JobRequest generate = make_generate_request("large-records", /*record_count=*/1, /*replica_count=*/3);
  generate.mutable_generate()->set_record_size(kMiB);
  ASSERT_EQ(cluster_.run_job(generate).state(), pb::JobStatus::succeeded);
  start_merge();
  lose_workers({0, 1});
  for (const pb::JobStatus& repair : list_input_repairs()) EXPECT_EQ(repair.reserve_bytes(), 0);
  EXPECT_EQ(get_counter(expect_success(), "input_repair_wait"), 0);
}

TEST_F(GroupedRecoveryTest, BucketsOutlastTheRepairOfTheInput) {
  start_merge();
  lose_workers({0, 1});
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "input_repair_wait"), 1);
  EXPECT_EQ(get_counter(status, "merge_groups"), 1);
  EXPECT_EQ(get_counter(status, "input_rebuilt"), 0);
}

TEST_F(GroupedRecoveryTest, ForecastCountsTheRepairOfTheInput) {
  start_merge();
  lose_workers({0, 1});
  for (const auto& worker : cluster_.world.workers) worker->is_hung = true;
  cluster_.run_for(0.5);
  const pb::JobStatus first = get_leader().get_job_status("sort");
  cluster_.run_for(0.5);
  const pb::JobStatus second = get_leader().get_job_status("sort");
  ASSERT_EQ(second.phase(), "repairing_input");
  EXPECT_NEAR(first.remaining_seconds() - second.remaining_seconds(), 0.5, 0.3);
}

TEST_F(GroupedRecoveryTest, FailoverDuringTheRepairOfTheInputRepeatsTheLoan) {
  start_merge();
  lose_workers({0, 1});
  cluster_.stop_leader(/*outage_seconds=*/1);
  expect_success();
  const std::vector<pb::JobStatus> repairs = list_input_repairs();
  ASSERT_EQ(repairs.size(), 1);
  EXPECT_EQ(repairs.front().state(), pb::JobStatus::succeeded);
}

TEST_F(GroupedRecoveryTest, CancelledRepairReturnsTheBudget) {
  start_merge();
  lose_workers({0, 1});
  get_leader().cancel_job(list_input_repairs().at(0).job_id());
  EXPECT_GT(get_counter(expect_success(), "input_rebuilt"), 0);
  EXPECT_EQ(list_input_repairs().size(), 1);
}

TEST_F(GroupedRecoveryTest, RepairInTheReserveStartsAtTheFirstLoss) {
  cluster_.set_worker_memory(kReserveMemoryBytes / 3);
  start_merge();
  lose_workers({0});
  ASSERT_EQ(list_input_repairs().size(), 1);
  EXPECT_GT(list_input_repairs().front().reserve_bytes(), 0);
  EXPECT_EQ(get_counter(expect_success(), "input_repair_wait"), 0);
}

TEST_F(GroupedRecoveryTest, WorkerWithoutMemoryForTheStoredStepsGetsNoBuckets) {
  start_merge();
  cluster_.get_worker(0).memory_bytes = 48 * kMiB;
  cluster_.restart_worker(0);
  const pb::JobStatus status = expect_success();
  EXPECT_GT(get_counter(status, "holder_skipped"), 0);
  EXPECT_EQ(get_counter(status, "buckets_discarded"), 0);
  EXPECT_EQ(status.nodes(0).output_record_count(), 0);
}

TEST_F(GroupedRecoveryTest, GroupWithALossDoesNotWaitForTheMergesOfAnother) {
  for (const auto& worker : cluster_.world.workers) {
    worker->rack = fmt::format("rack{}", worker->index % 2);
    worker->is_merge_paused = worker->index == 0 || worker->index % 2 == 1;
    cluster_.restart_worker(worker->index);
  }
  cluster_.run_for(1);
  start_merge();
  cluster_.run_until("the other group merges", [&] {
    return std::ranges::all_of(std::array{1, 3, 5, 7}, [&](std::size_t index) {
      return cluster_.get_worker(index).get_round_phase() == pb::RoundProgress::merge;
    });
  });
  lose_workers({0});
  EXPECT_GE(cluster_.world.path_counts["merge_interrupted"], 4);
  for (const auto& worker : cluster_.world.workers) worker->is_merge_paused = false;
  expect_success();
}

// The output has one replica, so the files of a worker that is lost before the commit have to be merged again.
class LossBeforeCommitTest : public GroupedRecoveryTest {
 protected:
  void lose_worker_before_commit() {
    cluster_.run_until("the commit starts", [&] { return get_leader().get_job_status("sort").phase() == "commit"; });
    cluster_.stop_worker(0);
    wait_for_event("finished_ranges_lost", 1);
  }
};

TEST_F(LossBeforeCommitTest, OtherHoldersKeepTheirBuckets) {
  start_merge(/*replica_count=*/1);
  lose_worker_before_commit();
  EXPECT_EQ(get_counter(expect_success(), "merge_groups"), 1);
}

TEST_F(LossBeforeCommitTest, BucketsGiveUpTheirSpaceIfADiskIsNearlyFull) {
  start_merge(/*replica_count=*/1);
  cluster_.get_worker(1).is_merge_paused = true;
  set_available_bytes(2, kRecordSize);
  cluster_.run_for(kFailureTimeoutSeconds / 2);
  cluster_.get_worker(1).is_merge_paused = false;
  lose_worker_before_commit();
  EXPECT_EQ(get_counter(expect_success(), "merge_groups"), 2);
}

// Some of these sizes suffice for new buckets with fewer steps, which is what the admission checks.
class SmallWorkerTest : public GroupedRecoveryTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(MemoryMiB, SmallWorkerTest, testing::Range(50, 80, 2));

TEST_P(SmallWorkerTest, SortKeepsItsBucketsWhateverMemoryAWorkerReturnsWith) {
  start_merge();
  cluster_.get_worker(0).memory_bytes = GetParam() * kMiB;
  cluster_.restart_worker(0);
  EXPECT_EQ(get_counter(expect_success(), "buckets_discarded"), 0);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
