#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

CoordinatorOptions make_slow_sender_options() {
  CoordinatorOptions options = make_short_timeouts();
  options.no_progress_timeout_seconds = CoordinatorOptions().no_progress_timeout_seconds;
  return options;
}

// A sort with merge groups of input that has parity.
class SlowSenderTest : public ClusterTest {
 protected:
  static constexpr std::uint64_t kRecordsPerWorker = 100;

  // Five failure domains give a parity row three data columns.
  explicit SlowSenderTest(std::size_t worker_count = 10)
      : ClusterTest(make_slow_sender_options(), kSlowDiskBytesPerSecond, worker_count) {
    for (const auto& worker : cluster_.world.workers) {
      worker->failure_domain = fmt::format("domain{}", worker->index % 5);
      cluster_.restart_worker(worker->index);
    }
    cluster_.run_for(1);
    pb::JobRequest request = make_generate_request("input", worker_count * kRecordsPerWorker, /*replica_count=*/0);
    request.mutable_generate()->set_parity(true);
    EXPECT_EQ(cluster_.run_job(request).state(), pb::JobStatus::succeeded);
  }

  void submit_sort() {
    pb::JobRequest request = make_sort_request("sort", "input", "output");
    request.mutable_sort()->set_exchange_route(pb::ExchangeRoute::grouped);
    get_leader().submit_job(request);
  }

  pb::JobStatus expect_success() {
    pb::JobStatus status = cluster_.wait_for_job("sort");
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
    return status;
  }

  void wait_for_event(const std::string& kind) {
    cluster_.run_until(kind, [&] { return cluster_.counters[kind] > 0; });
  }

  void set_busy_fractions(double fraction) {
    for (const auto& worker : cluster_.world.workers) worker->load.healthy_busy_fraction = fraction;
  }

  void set_scans_paused(bool is_paused) {
    for (const auto& worker : cluster_.world.workers) worker->is_scan_paused = is_paused;
  }
};

TEST_F(SlowSenderTest, StarvedProcessorIsMarkedOnlyOnceTheOthersAreIdle) {
  set_busy_fractions(0.95);
  set_scans_paused(true);
  cluster_.get_worker(1).load.slow_part = pb::Slowness::cpu;
  submit_sort();
  wait_for_event("straggler_detected");
  cluster_.run_for(30);
  EXPECT_EQ(cluster_.counters["worker_slow"] + cluster_.counters["round_truncated"], 0);

  set_busy_fractions(0.5);
  wait_for_event("member_slow");
  set_scans_paused(false);
  EXPECT_EQ(expect_success().nodes(1).output_record_count(), 0);
}

TEST_F(SlowSenderTest, LinkOfAStarvedWorkerIsMarkedOnlyOnceTheOthersAreIdle) {
  set_busy_fractions(0.95);
  set_scans_paused(true);
  cluster_.get_worker(1).load.slow_part = pb::Slowness::cpu;
  submit_sort();
  wait_for_event("straggler_detected");
  cluster_.run_for(15);
  cluster_.get_worker(1).load.slow_part = pb::Slowness::link;
  cluster_.run_for(15);
  EXPECT_EQ(cluster_.counters["worker_slow"] + cluster_.counters["round_truncated"], 0);

  set_busy_fractions(0.5);
  wait_for_event("member_slow");
  set_scans_paused(false);
  EXPECT_EQ(expect_success().nodes(1).output_record_count(), 0);
}

TEST_F(SlowSenderTest, AvoidedWorkerThatHasRecoveredSendsAllOfItsInput) {
  set_scans_paused(true);
  cluster_.get_worker(1).load.slow_part = pb::Slowness::cpu;
  submit_sort();
  wait_for_event("input_rebuilt");
  cluster_.get_worker(1).load.slow_part.reset();
  wait_for_event("worker_recovered");
  cluster_.restart_worker(2);
  wait_for_event("member_lost");
  set_scans_paused(false);
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "input_rebuilt"), 1);
  EXPECT_EQ(cluster_.world.path_counts["scan_only_record"], kRecordsPerWorker);
  EXPECT_EQ(status.nodes(1).output_record_count(), 0);
}

class SlowSenderInLargeClusterTest : public SlowSenderTest {
 protected:
  SlowSenderInLargeClusterTest() : SlowSenderTest(/*worker_count=*/60) {}
};

TEST_F(SlowSenderInLargeClusterTest, OnlyWhatAStarvedProcessorHasNotSentInTimeIsRebuilt) {
  cluster_.get_worker(1).load.slow_part = pb::Slowness::cpu;
  set_scans_paused(true);
  submit_sort();
  wait_for_event("recovery_round");
  EXPECT_EQ(cluster_.counters["member_slow"], 1);
  EXPECT_EQ(cluster_.counters["input_rebuilt"], 0);
  set_scans_paused(false);
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "member_late"), 1);
  EXPECT_EQ(get_counter(status, "input_rebuilt"), 1);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
