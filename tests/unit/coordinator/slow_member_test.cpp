#include "coordinator/simulation/cluster_test.h"
#include "plan/space.h"
#include "storage/files/manifest_layout.h"
#include "util/numeric.h"
#include "util/slowness.h"

namespace pipesort::coordinator::simulation {
namespace {

CoordinatorOptions make_options_with_one_round() {
  CoordinatorOptions options = make_short_timeouts();
  options.max_round_count = 1;
  options.no_progress_timeout_seconds = CoordinatorOptions().no_progress_timeout_seconds;
  return options;
}

class SlowMemberTest : public ClusterTest, public testing::WithParamInterface<pb::Slowness::Part> {
 protected:
  explicit SlowMemberTest(std::size_t worker_count = kWorkerCount)
      : ClusterTest(make_options_with_one_round(), kSlowDiskBytesPerSecond, worker_count) {}

  void slow_down_worker(std::size_t index) { cluster_.get_worker(index).load.slow_part = GetParam(); }
  bool is_marked(int index) { return !get_leader().list_nodes().nodes(index).slowness().empty(); }

  void submit_sort(const std::string& name, std::uint32_t replica_count) {
    pb::JobRequest request = make_sort_request(name, "input", name);
    request.mutable_sort()->set_replica_count(replica_count);
    get_leader().submit_job(request);
  }

  pb::JobStatus expect_success(const std::string& name) {
    pb::JobStatus status = cluster_.wait_for_job(name);
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
    EXPECT_EQ(get_counter(status, "member_evicted") + get_counter(status, "dataset_degraded"), 0);
    return status;
  }

  pb::JobStatus run_sort(const std::string& name, std::uint32_t replica_count = 2) {
    submit_sort(name, replica_count);
    return expect_success(name);
  }

  // Output would lower the space that the sort still needs, whereas the model's disks do not shrink.
  void run_without_merging_until_marked(int index) {
    for (const auto& worker : cluster_.world.workers) worker->is_merge_paused = true;
    cluster_.run_until("the worker is marked", [&] { return is_marked(index); });
    cluster_.run_for(2);
    for (const auto& worker : cluster_.world.workers) worker->is_merge_paused = false;
  }

  // Gives each disk `missing_bytes` less than `record_count` records with two replicas need there without one worker.
  void set_space_for_three_workers(std::uint64_t missing_bytes, std::uint64_t record_count = kRecordCount) {
    // The reservation for two thirds of the records on three nodes covers a third on each, and no further loss.
    const plan::SortShape shape{.record_count = record_count * 2 / 3,
                                .record_size = get_leader().get_manifest("input").header().record_size(),
                                .output_replica_count = 2};
    const std::uint64_t bytes = plan::compute_space_reservation(shape, 3, 1.0 / 3).bytes;
    for (std::size_t index = 0; index < kWorkerCount; ++index) {
      set_available_bytes(index, divide_rounding_up(bytes, cluster_.get_worker(index).disks.size()) - missing_bytes);
    }
  }

  bool has_output_on(const std::string& name, const std::string& worker) {
    const pb::Manifest manifest = get_leader().get_manifest(name);
    return std::ranges::any_of(storage::list_files(manifest), [&](const pb::DataFile* file) {
      return std::ranges::count(file->replicas(), worker, &pb::Replica::worker) > 0;
    });
  }
};

INSTANTIATE_TEST_SUITE_P(SlowMember, SlowMemberTest, testing::Values(pb::Slowness::link, pb::Slowness::cpu),
                         [](const auto& info) { return pb::Slowness::Part_Name(info.param); });

TEST_P(SlowMemberTest, WorkerIsLeftOutRememberedThroughAFailoverAndTakenBack) {
  generate_input(2);
  slow_down_worker(1);
  const pb::JobStatus first_status = run_sort("first");
  EXPECT_EQ(get_counter(first_status, "member_slow"), 1);
  ASSERT_EQ(first_status.slowdowns_size(), 1);
  EXPECT_EQ(first_status.slowdowns(0).resource(), "w1 " + pb::Slowness::Part_Name(GetParam()));
  EXPECT_FALSE(has_output_on("first", "w1"));

  cluster_.stop_leader(/*outage_seconds=*/1);
  cluster_.run_for(60);
  const pb::JobStatus status = run_sort("second");
  EXPECT_EQ(get_counter(status, "slow_worker_avoided"), 1);
  EXPECT_EQ(get_counter(status, "member_slow"), 0);
  EXPECT_FALSE(has_output_on("second", "w1"));

  cluster_.get_worker(1).load.slow_part.reset();
  cluster_.run_until("the worker is taken back", [&] { return !is_marked(1); });
  run_sort("third");
  EXPECT_TRUE(has_output_on("third", "w1"));
}

TEST_P(SlowMemberTest, JobGoesOnAvoidingAWorkerThatRecovers) {
  generate_input(2);
  slow_down_worker(1);
  submit_sort("sort", 2);
  cluster_.run_until("the worker leaves", [&] { return cluster_.counters["member_slow"] > 0; });
  cluster_.get_worker(1).load.slow_part.reset();
  cluster_.get_worker(3).is_hung = true;
  cluster_.run_until("the worker is taken back", [&] { return !is_marked(1); });
  cluster_.get_worker(3).is_hung = false;
  expect_success("sort");
  EXPECT_FALSE(has_output_on("sort", "w1"));
}

TEST_P(SlowMemberTest, OnlyHolderStillSendsItsInput) {
  generate_input(1);
  slow_down_worker(1);
  run_sort("first");
  run_sort("second");
  EXPECT_FALSE(has_output_on("second", "w1"));
}

TEST_P(SlowMemberTest, WorkerStaysIfTheReplicasNeedIt) {
  generate_input(2);
  slow_down_worker(1);
  EXPECT_EQ(get_counter(run_sort("sort", kWorkerCount), "member_slow"), 0);
  EXPECT_TRUE(is_marked(1));
}

TEST_P(SlowMemberTest, ReservationSufficesToLeaveAWorkerOut) {
  generate_input(2);
  const pb::Prediction prediction = get_leader().predict_sort(make_sort_request("", "input", "sort").sort());
  for (std::size_t index = 0; index < kWorkerCount; ++index) {
    set_available_bytes(index, prediction.reserved_bytes_per_node() / cluster_.get_worker(index).disks.size() + 1);
  }
  cluster_.run_for(2);
  slow_down_worker(1);
  EXPECT_EQ(get_counter(run_sort("sort"), "member_slow"), 1);
}

TEST_P(SlowMemberTest, WorkerStaysIfTheOthersLackSpace) {
  generate_input(2);
  slow_down_worker(1);
  submit_sort("sort", 2);
  set_space_for_three_workers(/*missing_bytes=*/1);
  run_without_merging_until_marked(1);
  EXPECT_EQ(cluster_.counters["member_slow"], 0);
  // The disks are still one byte short when the merge has written its last record.
  set_space_for_three_workers(/*missing_bytes=*/1, /*record_count=*/0);
  EXPECT_EQ(get_counter(expect_success("sort"), "member_slow"), 0);
  EXPECT_TRUE(is_marked(1));
}

TEST_P(SlowMemberTest, WorkerLeavesIfTheOthersHaveJustEnoughSpace) {
  generate_input(2);
  slow_down_worker(1);
  submit_sort("sort", 2);
  set_space_for_three_workers(/*missing_bytes=*/0);
  run_without_merging_until_marked(1);
  EXPECT_EQ(cluster_.counters["member_slow"], 1);
  EXPECT_EQ(get_counter(expect_success("sort"), "member_slow"), 1);
}

TEST_P(SlowMemberTest, JobEndsAtMostTwoRoundsForSlowMembers) {
  generate_input(kWorkerCount);
  submit_sort("sort", 1);
  for (int index = 0; index < 3; ++index) {
    slow_down_worker(index);
    cluster_.run_until("the worker is marked", [&] { return is_marked(index); });
  }
  EXPECT_EQ(get_counter(expect_success("sort"), "member_slow"), 2);
}

class SlowMemberOfEightTest : public SlowMemberTest {
 protected:
  SlowMemberOfEightTest() : SlowMemberTest(/*worker_count=*/8) {}
};

INSTANTIATE_TEST_SUITE_P(SlowMember, SlowMemberOfEightTest, testing::Values(pb::Slowness::link, pb::Slowness::cpu),
                         [](const auto& info) { return pb::Slowness::Part_Name(info.param); });

TEST_P(SlowMemberOfEightTest, LastRemovalWaitsForAMemberThatIsProvenSlowAMomentLater) {
  generate_input(kWorkerCount);
  submit_sort("sort", 1);
  slow_down_worker(0);
  cluster_.run_until("the first worker leaves", [&] { return cluster_.counters["member_slow"] > 0; });
  cluster_.run_for(1);
  slow_down_worker(1);
  cluster_.run_for(1);
  slow_down_worker(2);
  EXPECT_EQ(get_counter(expect_success("sort"), "member_slow"), 3);
}

class SlowLinkInRackTest : public SlowMemberOfEightTest {};

TEST_F(SlowLinkInRackTest, LinkBehindAnUplinkIsMarkedOnlyIfItFailsAProbe) {
  for (const auto& worker : cluster_.world.workers) {
    worker->rack = fmt::format("rack{}", worker->index % 2);
    worker->load.uplink_bytes_per_second = 1e9;
    cluster_.restart_worker(worker->index);
  }
  cluster_.run_for(1);
  generate_input(2);
  cluster_.get_worker(1).load.slow_part = pb::Slowness::link;
  cluster_.get_worker(1).load.is_delayed_by_uplink = true;
  EXPECT_EQ(run_sort("first").slowdowns_size(), 1);
  EXPECT_EQ(cluster_.counters["worker_slow"], 0);

  cluster_.get_worker(1).load.is_delayed_by_uplink = false;
  EXPECT_EQ(get_counter(run_sort("second"), "member_slow"), 1);
}

TEST_P(SlowMemberTest, ShortSlowdownHasNoConsequence) {
  generate_input(2);
  slow_down_worker(1);
  submit_sort("sort", 2);
  cluster_.run_for(2);
  cluster_.get_worker(1).load.slow_part.reset();
  expect_success("sort");
  EXPECT_EQ(cluster_.counters["worker_slow"], 0);
}

TEST_P(SlowMemberTest, LastReportOfADeadWorkerDoesNotMarkIt) {
  generate_input(2);
  slow_down_worker(1);
  submit_sort("sort", 2);
  cluster_.run_for(kRateWindowSeconds);
  ASSERT_FALSE(is_marked(1));
  cluster_.stop_worker(1);
  cluster_.run_until("the worker is lost or marked",
                     [&] { return cluster_.counters["member_lost"] > 0 || is_marked(1); });
  EXPECT_FALSE(is_marked(1));
}

TEST_P(SlowMemberTest, StalledConnectionOfACongestedMemberEvictsNobody) {
  generate_input(2);
  slow_down_worker(1);
  submit_sort("sort", kWorkerCount);
  cluster_.world.broken_links = {{1, 3}};
  cluster_.run_until("the stall is reported",
                     [&] { return !cluster_.get_worker(3).get_round_progress().unreachable_member_indexes().empty(); });
  cluster_.run_for(3 * make_short_timeouts().failure_timeout_seconds);
  cluster_.world.broken_links.clear();
  expect_success("sort");
}

class DefaultTimeoutTest : public ClusterTest {
 protected:
  DefaultTimeoutTest() : ClusterTest(CoordinatorOptions()) {}
};

TEST_F(DefaultTimeoutTest, OnlyHolderMayTakeLongerToRebootThanTheNoProgressTimeout) {
  generate_input(1);
  start_sort_until(pb::RoundProgress::exchange);
  cluster_.stop_worker(2);
  cluster_.run_for(CoordinatorOptions().no_progress_timeout_seconds + 60);
  EXPECT_EQ(get_leader().get_job_status("sort").phase(), "waiting_for_input");
  cluster_.restart_worker(2);
  EXPECT_EQ(cluster_.wait_for_job("sort").state(), pb::JobStatus::succeeded);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
