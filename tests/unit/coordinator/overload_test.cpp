#include "util/overload.h"

#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr double kMaxTimeoutSeconds = kMaxTimeoutFactor * kFailureTimeoutSeconds;
// Covers one heartbeat interval, one delayed message and one tick.
constexpr double kSlackSeconds = 1;

// Stops the worker and all its links for `seconds`, and then lets it run long enough to answer.
void stall_worker(SimulatedCluster& cluster, std::size_t index, double seconds) {
  cluster.get_worker(index).is_paused = true;
  for (std::size_t peer = 0; peer < cluster.world.workers.size(); ++peer) {
    if (peer != index) cluster.world.broken_links.emplace(std::min(index, peer), std::max(index, peer));
  }
  if (cluster.world.choose_percent(30)) cluster.break_connection(index, /*is_reset=*/true);
  cluster.run_for(seconds);
  cluster.get_worker(index).is_paused = false;
  cluster.world.broken_links.clear();
  cluster.run_for(kSlackSeconds);
}

TEST(OverloadHistoryTest, StallsInProportionToTheDelayCostNoWorker) {
  constexpr std::size_t kWorkerCount = 6;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SimulatedCluster cluster(seed, kWorkerCount, {.failure_timeout_seconds = kFailureTimeoutSeconds});
    cluster.run_job(make_generate_request("input", /*record_count=*/96, /*replica_count=*/1));
    const double delay_seconds = 0.3 + 0.1 * static_cast<double>(cluster.world.choose(8));
    // Only the stalling worker reports the delay, or only the others do, or only the leader measures it.
    const std::size_t index = cluster.world.choose(kWorkerCount);
    for (const auto& worker : cluster.world.workers) {
      if (seed % 3 == (worker->index == index ? 0 : 1)) worker->delay_seconds = delay_seconds;
    }
    if (seed % 3 == 2) cluster.leader_delay_seconds = delay_seconds;
    cluster.run_for(kSlackSeconds);

    cluster.get_leader().submit_job(make_sort_request("sort", "input", "output"));
    cluster.run_for(kStepSeconds * static_cast<double>(cluster.world.choose(8)));
    while (!cluster.get_leader().is_job_finished("sort")) {
      stall_worker(cluster, index, kDelaysPerTimeout * delay_seconds - 2 * kSlackSeconds);
    }
    ASSERT_EQ(cluster.wait_for_job("sort").state(), pb::JobStatus::succeeded);
    for (const char* event : {"worker_lost", "member_lost", "member_evicted"}) {
      ASSERT_EQ(cluster.counters[event], 0) << event;
    }
  }
}

class OverloadTest : public ClusterTest {
 protected:
  double measure_seconds_until(const std::string& event) {
    const double start_seconds = cluster_.world.seconds;
    cluster_.run_until(event, [&] { return cluster_.counters[event] > 0; });
    return cluster_.world.seconds - start_seconds;
  }

  void set_delay(std::size_t worker_index, double delay_seconds) {
    cluster_.get_worker(worker_index).delay_seconds = delay_seconds;
    cluster_.run_for(kSlackSeconds);
  }
};

TEST_F(OverloadTest, OneLateWorkerDoesNotDelayTheDetectionOfAnother) {
  set_delay(0, 1000);
  cluster_.get_worker(1).is_paused = true;
  EXPECT_LE(measure_seconds_until("worker_lost"), kFailureTimeoutSeconds + kSlackSeconds);
}

TEST_F(OverloadTest, TimeoutReturnsToNormalWithTheDelay) {
  set_delay(0, 1000);
  set_delay(0, 0);
  cluster_.get_worker(0).is_paused = true;
  EXPECT_LE(measure_seconds_until("worker_lost"), kFailureTimeoutSeconds + kSlackSeconds);
}

TEST_F(OverloadTest, SilentWorkerIsLostAfterTheMaximumTimeout) {
  cluster_.leader_delay_seconds = 1000;
  cluster_.get_worker(0).is_paused = true;
  EXPECT_NEAR(measure_seconds_until("worker_lost"), kMaxTimeoutSeconds, kSlackSeconds);
}

TEST_F(OverloadTest, BrokenLinkEvictsAMemberAfterTheMaximumTimeout) {
  generate_input(2);
  set_delay(0, 1000);
  cluster_.world.broken_links = {{0, 3}};
  start_sort_until(pb::RoundProgress::exchange);
  EXPECT_NEAR(measure_seconds_until("member_evicted"), kMaxTimeoutSeconds, 2 * kSlackSeconds);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
