#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::size_t kFaultyIndex = 2;

// Losses at each moment of a rereading round. The parameter says whether the leader fails over as soon as
// it has decided. The checked catalog compares every published output with the stable sort of its input.
class RoundRecoveryTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  explicit RoundRecoveryTest(double disk_bytes_per_second = kFastDiskBytesPerSecond)
      : ClusterTest(make_short_timeouts(), disk_bytes_per_second) {}

  void submit_sort(std::uint32_t input_replica_count, std::uint32_t output_replica_count = 1) {
    generate_input(input_replica_count);
    pb::JobRequest request = make_sort_request("sort", "input", "output");
    request.mutable_sort()->set_exchange_route(pb::ExchangeRoute::deferred);
    request.mutable_sort()->set_replica_count(output_replica_count);
    get_leader().submit_job(request);
  }

  void run_until_all(const std::function<bool(const pb::RoundProgress&)>& predicate) {
    cluster_.run_until("all members have got there", [&] {
      return std::ranges::all_of(cluster_.world.workers, predicate, &ModelWorker::get_round_progress);
    });
  }

  void run_until_second_pass() {
    run_until_all([](const pb::RoundProgress& progress) { return progress.completed_step_count() >= 5; });
  }

  void run_until_event(const std::string& kind) {
    cluster_.run_until("event " + kind, [&] { return cluster_.counters[kind] > 0; });
    if (GetParam()) cluster_.stop_leader(/*outage_seconds=*/1);
  }

  pb::JobStatus expect_success(std::uint32_t recovery_round_count) {
    pb::JobStatus status = cluster_.wait_for_job("sort");
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
    EXPECT_EQ(status.recovery_round_count(), recovery_round_count);
    return status;
  }

  int count_partitions() { return get_leader().get_manifest("output").partitions_size(); }
};

class RoundRestartTest : public RoundRecoveryTest {
 protected:
  RoundRestartTest() : RoundRecoveryTest(kSlowDiskBytesPerSecond) {}
};

// Rebuilding takes several failure timeouts.
class ParityInputRecoveryTest : public RoundRestartTest {
 protected:
  void submit_parity_sort() {
    pb::JobRequest request = make_generate_request("input", kRecordCount, /*replica_count=*/0);
    request.mutable_generate()->set_parity(true);
    cluster_.run_job(request);
    request = make_sort_request("sort", "input", "output");
    request.mutable_sort()->set_exchange_route(pb::ExchangeRoute::deferred);
    get_leader().submit_job(request);
  }

  // The coordinator sees the control connection close.
  void crash_worker() {
    cluster_.get_worker(kFaultyIndex).stop_process();
    cluster_.break_connection(kFaultyIndex, /*is_reset=*/true);
  }
};

std::string get_test_name(const testing::TestParamInfo<bool>& info) { return info.param ? "Failover" : "OneLeader"; }

INSTANTIATE_TEST_SUITE_P(RoundRecovery, RoundRecoveryTest, testing::Bool(), get_test_name);
INSTANTIATE_TEST_SUITE_P(RoundRecovery, RoundRestartTest, testing::Bool(), get_test_name);
INSTANTIATE_TEST_SUITE_P(RoundRecovery, ParityInputRecoveryTest, testing::Bool(), get_test_name);

TEST_P(ParityInputRecoveryTest, WorkerThatRestartsWithinTheFailureTimeoutScansItsOwnFiles) {
  submit_parity_sort();
  run_until_second_pass();
  crash_worker();
  cluster_.run_for(kFailureTimeoutSeconds / 2);
  cluster_.get_worker(kFaultyIndex).start_process();
  run_until_event("round_truncated");
  const pb::JobStatus status = expect_success(/*recovery_round_count=*/1);
  for (const char* kind : {"input_rebuilt", "member_evicted", "finished_ranges_lost"}) {
    EXPECT_EQ(get_counter(status, kind), 0) << kind;
  }
}

TEST_P(ParityInputRecoveryTest, WorkerThatRestartsWithEmptyDisksIsRebuilt) {
  submit_parity_sort();
  run_until_second_pass();
  crash_worker();
  cluster_.get_worker(kFaultyIndex).disks.assign(2, {});
  cluster_.get_worker(kFaultyIndex).start_process();
  run_until_event("member_lost");
  const pb::JobStatus status = cluster_.wait_for_job("sort");
  EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
  EXPECT_GT(get_counter(status, "input_rebuilt"), 0);
}

TEST_P(ParityInputRecoveryTest, CrashedWorkerThatDoesNotRestartIsRebuilt) {
  submit_parity_sort();
  run_until_second_pass();
  crash_worker();
  run_until_event("member_lost");
  const pb::JobStatus status = expect_success(/*recovery_round_count=*/1);
  EXPECT_GT(get_counter(status, "input_rebuilt"), 0);
  EXPECT_EQ(get_counter(status, "member_evicted"), 0);
}

TEST_P(RoundRestartTest, LossEarlyInTheFirstPassRestartsTheRound) {
  submit_sort(/*input_replica_count=*/2);
  run_until_all([](const pb::RoundProgress& progress) { return progress.phase() == pb::RoundProgress::exchange; });
  cluster_.stop_worker(kFaultyIndex);
  run_until_event("round_truncated");
  const pb::JobStatus status = expect_success(/*recovery_round_count=*/1);
  EXPECT_EQ(get_counter(status, "round_truncated"), 1);
  EXPECT_EQ(count_partitions(), kWorkerCount - 1);
}

TEST_P(RoundRecoveryTest, LossInTheSecondPassCostsOnlyTheLostRange) {
  submit_sort(/*input_replica_count=*/2, /*output_replica_count=*/2);
  run_until_second_pass();
  cluster_.stop_worker(kFaultyIndex);
  run_until_event("round_truncated");
  const pb::JobStatus status = expect_success(/*recovery_round_count=*/1);
  EXPECT_EQ(get_counter(status, "round_truncated"), 1);
  EXPECT_GT(get_counter(status, "bytes_reread"), 0);
  EXPECT_GT(count_partitions(), kWorkerCount - 1);
}

TEST_P(RoundRecoveryTest, LossOfTheOnlyHolderKeepsWhatIsMerged) {
  submit_sort(/*input_replica_count=*/1, /*output_replica_count=*/2);
  run_until_second_pass();
  cluster_.restart_worker(kFaultyIndex);
  run_until_event("round_truncated");
  const pb::JobStatus status = expect_success(/*recovery_round_count=*/1);
  EXPECT_EQ(cluster_.world.path_counts["range_truncated"], kWorkerCount - 1);
  EXPECT_EQ(get_counter(status, "finished_ranges_lost"), 0);
  EXPECT_GT(count_partitions(), kWorkerCount);
}

TEST_P(RoundRecoveryTest, TruncatedRangesAreKeptWithFewerMembers) {
  submit_sort(/*input_replica_count=*/1);
  run_until_second_pass();
  get_leader().set_node_draining(cluster_.get_worker(kFaultyIndex).name, true);
  cluster_.restart_worker(kFaultyIndex);
  run_until_event("round_truncated");
  EXPECT_EQ(get_counter(expect_success(/*recovery_round_count=*/1), "finished_ranges_lost"), 0);
  // Each survivor has continued its partition, and may have one piece of the lost range.
  EXPECT_THAT(count_partitions(), testing::AllOf(testing::Ge(kWorkerCount), testing::Le(2 * (kWorkerCount - 1))));
}

TEST_P(RoundRecoveryTest, FinishedOutputIsRebuiltAlthoughTheOnlyCopyOfTheInputIsLost) {
  generate_input(/*replica_count=*/1);
  pb::JobRequest request = make_grouped_sort_request("sort", "input", "output");
  request.mutable_sort()->set_parity(true);
  cluster_.get_worker(0).is_merge_slow = true;
  get_leader().submit_job(request);
  cluster_.run_until("one member syncs",
                     [&] { return cluster_.get_worker(kFaultyIndex).get_round_phase() == pb::RoundProgress::sync; });
  cluster_.run_for(1);
  cluster_.stop_worker(kFaultyIndex);
  run_until_event("worker_lost");
  EXPECT_EQ(get_counter(expect_success(/*recovery_round_count=*/0), "input_wait"), 0);
}

TEST_P(RoundRecoveryTest, OnlyTheSlowMemberOffloads) {
  submit_sort(/*input_replica_count=*/1);
  cluster_.get_worker(kFaultyIndex).is_merge_slow = true;
  run_until_all([](const pb::RoundProgress& progress) { return progress.phase() == pb::RoundProgress::exchange; });
  if (GetParam()) cluster_.stop_leader(/*outage_seconds=*/0);
  run_until_event("output_offloaded");
  const pb::JobStatus status = expect_success(/*recovery_round_count=*/0);
  for (const pb::JobEvent& event : status.events()) {
    EXPECT_TRUE(event.kind() != "output_offloaded" || event.message().find("worker w2 ") != std::string::npos)
        << event.message();
  }
  const pb::Manifest manifest = get_leader().get_manifest("output");
  EXPECT_NE(manifest.partitions(kFaultyIndex).files(0).replicas(0).worker(), cluster_.get_worker(kFaultyIndex).name);
}

TEST_P(RoundRecoveryTest, SlowMembersDoNotOffloadToEachOther) {
  submit_sort(/*input_replica_count=*/1);
  for (const std::size_t index : {1, 2}) cluster_.get_worker(index).is_merge_slow = true;
  run_until_event("output_offloaded");
  expect_success(/*recovery_round_count=*/0);
  const pb::Manifest manifest = get_leader().get_manifest("output");
  for (const int index : {1, 2}) {
    EXPECT_THAT(manifest.partitions(index).files(0).replicas(0).worker(), testing::Not(testing::AnyOf("w1", "w2")));
  }
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
