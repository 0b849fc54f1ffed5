#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::size_t kBalancedWorkerCount = 8;
constexpr std::uint64_t kBalancedRecordCount = 800;

CoordinatorOptions make_options_with_two_rounds() {
  CoordinatorOptions options = make_short_timeouts();
  options.max_round_count = 2;
  options.no_progress_timeout_seconds = CoordinatorOptions().no_progress_timeout_seconds;
  return options;
}

class RoundBalanceTest : public ClusterTest {
 protected:
  RoundBalanceTest() : ClusterTest(make_options_with_two_rounds(), kSlowDiskBytesPerSecond, kBalancedWorkerCount) {}

  void generate_records(bool has_parity) {
    pb::JobRequest request = make_generate_request("input", kBalancedRecordCount, has_parity ? 0 : 1);
    request.mutable_generate()->set_parity(has_parity);
    ASSERT_EQ(cluster_.run_job(request).state(), pb::JobStatus::succeeded);
  }

  void submit_sort(pb::ExchangeRoute route = pb::ExchangeRoute::grouped) {
    pb::JobRequest request = make_sort_request("sort", "input", "output");
    request.mutable_sort()->set_exchange_route(route);
    get_leader().submit_job(request);
  }

  pb::JobStatus expect_success() {
    pb::JobStatus status = cluster_.wait_for_job("sort");
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
    return status;
  }

  void wait_for_event(const std::string& kind, std::uint64_t count = 1) {
    cluster_.run_until(kind, [&] { return cluster_.counters[kind] >= count; });
  }

  // Stops the last three workers, and runs the sort until it has scanned some input without them.
  void start_sort_without_some_workers(pb::ExchangeRoute route) {
    for (std::size_t index = 5; index < kBalancedWorkerCount; ++index) cluster_.stop_worker(index);
    wait_for_event("worker_lost", 3);
    generate_records(/*has_parity=*/true);
    submit_sort(route);
    cluster_.run_until("the scan has begun",
                       [&] { return cluster_.get_worker(0).get_round_progress().scanned_record_count() > 0; });
  }

  void set_scans_paused(bool is_paused) {
    for (const auto& worker : cluster_.world.workers) worker->is_scan_paused = is_paused;
  }

  void restart_stopped_workers() {
    for (std::size_t index = 5; index < kBalancedWorkerCount; ++index) cluster_.restart_worker(index);
  }
};

TEST_F(RoundBalanceTest, GroupTakesOverTheRangeOfAMemberThatMergesLate) {
  generate_records(/*has_parity=*/true);
  cluster_.get_worker(1).is_merge_paused = true;
  submit_sort();
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "member_late"), 1);
  EXPECT_EQ(get_counter(status, "input_rebuilt"), 0);
  EXPECT_EQ(status.nodes(1).output_record_count(), 0);
}

TEST_F(RoundBalanceTest, InputOfAMemberThatSendsLateIsRebuilt) {
  generate_records(/*has_parity=*/true);
  cluster_.get_worker(1).is_scan_paused = true;
  submit_sort();
  wait_for_event("input_rebuilt");
  cluster_.get_worker(1).is_scan_paused = false;
  const pb::JobStatus status = expect_success();
  EXPECT_GE(get_counter(status, "member_late"), 1);
  EXPECT_GT(status.nodes(1).output_record_count(), 0);
}

TEST_F(RoundBalanceTest, LateSenderOfUnprotectedInputIsAwaited) {
  generate_records(/*has_parity=*/false);
  cluster_.get_worker(1).is_scan_paused = true;
  submit_sort();
  cluster_.run_for(60);
  EXPECT_EQ(cluster_.counters["member_late"] + cluster_.counters["round_truncated"], 0);
  cluster_.get_worker(1).is_scan_paused = false;
  expect_success();
}

TEST_F(RoundBalanceTest, GroupedSortLeavesOutMoreThanTwoSlowMembers) {
  ASSERT_EQ(cluster_.run_job(make_generate_request("input", kBalancedRecordCount, 4)).state(),
            pb::JobStatus::succeeded);
  submit_sort();
  for (std::size_t index = 0; index < 3; ++index) {
    cluster_.get_worker(index).load.slow_part = pb::Slowness::link;
    wait_for_event("member_slow", index + 1);
  }
  EXPECT_EQ(get_counter(expect_success(), "member_slow"), 3);
}

TEST_F(RoundBalanceTest, SlowWorkerSendsWhatItCanOfItsInput) {
  // It sends whole files, and each dataset has one on each disk.
  pb::JobRequest sort_request = make_sort_request("sort", "", "output");
  sort_request.mutable_sort()->set_exchange_route(pb::ExchangeRoute::grouped);
  for (const char* name : {"first", "second", "third", "fourth"}) {
    pb::JobRequest request = make_generate_request(name, kBalancedRecordCount / 4, /*replica_count=*/0);
    request.mutable_generate()->set_parity(true);
    cluster_.run_job(request);
    sort_request.mutable_sort()->add_inputs(name);
  }
  ModelWorker& worker = cluster_.get_worker(1);
  worker.load.slow_part = pb::Slowness::cpu;
  worker.load.slowdown_factor = 3;
  get_leader().submit_job(sort_request);
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "member_slow"), 1);
  EXPECT_GT(cluster_.world.path_counts["scan_only_record"], 0);
  EXPECT_LT(cluster_.world.path_counts["scan_only_record"], kBalancedRecordCount / kBalancedWorkerCount);
  EXPECT_EQ(status.nodes(1).output_record_count(), 0);
}

TEST_F(RoundBalanceTest, DrainingWorkerThatStopsIsNotAwaited) {
  generate_records(/*has_parity=*/true);
  submit_sort();
  cluster_.run_until("the scan has begun",
                     [&] { return cluster_.get_worker(0).get_round_progress().scanned_record_count() > 0; });
  get_leader().set_node_draining("w1", true);
  cluster_.stop_worker(1);
  wait_for_event("member_lost");
  EXPECT_EQ(cluster_.counters["worker_lost"], 0);
  expect_success();
}

TEST_F(RoundBalanceTest, EarlyLossGivesNewGroups) {
  for (const auto& worker : cluster_.world.workers) {
    worker->rack = fmt::format("rack{}", worker->index % 2);
    cluster_.restart_worker(worker->index);
  }
  set_scans_paused(true);
  cluster_.run_for(1);
  generate_records(/*has_parity=*/true);
  submit_sort();
  cluster_.run_until("the round has ranges",
                     [&] { return cluster_.get_worker(0).get_round_phase() == pb::RoundProgress::exchange; });
  cluster_.stop_worker(1);
  wait_for_event("recovery_round");
  set_scans_paused(false);
  EXPECT_EQ(get_counter(expect_success(), "merge_groups"), 2);
}

TEST_F(RoundBalanceTest, DirectRoundEndsForWorkersThatJoinEarly) {
  start_sort_without_some_workers(pb::ExchangeRoute::direct);
  set_scans_paused(true);
  restart_stopped_workers();
  wait_for_event("workers_joined");
  set_scans_paused(false);
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "workers_joined"), 1);
  EXPECT_GT(status.nodes(7).output_record_count(), 0);
}

TEST_F(RoundBalanceTest, DirectRoundGoesOnIfWorkersJoinLate) {
  start_sort_without_some_workers(pb::ExchangeRoute::direct);
  cluster_.run_until("the merge has begun", [&] { return get_leader().get_job_status("sort").phase() == "merge"; });
  cluster_.get_worker(0).is_merge_paused = true;
  restart_stopped_workers();
  cluster_.run_for(10);
  cluster_.get_worker(0).is_merge_paused = false;
  EXPECT_EQ(expect_success().recovery_round_count(), 0);
}

TEST_F(RoundBalanceTest, WorkersThatJoinInTheDistributionGetRanges) {
  start_sort_without_some_workers(pb::ExchangeRoute::grouped);
  restart_stopped_workers();
  EXPECT_GT(expect_success().nodes(7).output_record_count(), 0);
}

TEST_F(RoundBalanceTest, DistributionRoundEndsForAWorkerWhoseInputItRebuilds) {
  generate_records(/*has_parity=*/true);
  cluster_.stop_worker(1);
  wait_for_event("worker_lost");
  submit_sort();
  wait_for_event("input_rebuilt");
  cluster_.restart_worker(1);
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "workers_joined"), 1);
  EXPECT_EQ(get_counter(status, "input_rebuilt"), 1);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
