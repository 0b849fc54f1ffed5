#include "coordinator/health/utilization.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>

#include "coordinator/health/slowdown_log.h"

namespace pipesort::coordinator {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

// The steady load of one worker with two disks and one thread.
struct Load {
  std::array<double, 2> disk_utilization = {0.9, 0.9};
  std::array<double, 2> disk_bytes_per_second = {20e6, 20e6};
  double link_capacity = 100e6;
  double link_bytes_per_second = 25e6;
  double cpu_utilization = 0.1;
  bool is_first_disk_hung = false;
  bool has_hard_disks = false;
  // The ratio of the worker's running estimate to disk_bytes_per_second.
  double estimate_factor = 1;
  // Of an uplink of 40 MB/s, which every second worker shares.
  double uplink_bytes_per_second = 0;
};

class UtilizationTrackerTest : public testing::Test {
 protected:
  pb::JobStatus run_for(int seconds) {
    for (const int end = now_ + seconds; now_ < end; ++now_) {
      for (std::size_t index = 0; index < loads_.size(); ++index) send_heartbeat(index);
      log_.update_status(tracker_.list_slow_resources(workers_), now_, status_);
    }
    pb::JobStatus status = status_;
    tracker_.fill_job_status(status);
    return status;
  }

  void send_heartbeat(std::size_t index) {
    const Load& load = loads_[index];
    pb::Heartbeat heartbeat;
    pb::NodeUsage& usage = *heartbeat.mutable_usage();
    for (std::size_t disk = 0; disk < 2; ++disk) {
      pb::DiskUsage& disk_usage = *usage.add_disks();
      disk_usage.set_busy_seconds(now_ * load.disk_utilization[disk]);
      disk_usage.set_bytes_read(
          static_cast<std::uint64_t>(disk_usage.busy_seconds() * load.disk_bytes_per_second[disk]));
      heartbeat.add_disks()->set_current_bytes_per_second(load.estimate_factor * load.disk_bytes_per_second[disk]);
    }
    usage.set_link_bytes_received(static_cast<std::uint64_t>(now_ * load.link_bytes_per_second));
    usage.set_uplink_bytes_sent(static_cast<std::uint64_t>(now_ * load.uplink_bytes_per_second));
    usage.set_cpu_seconds(now_ * load.cpu_utilization);
    pb::NodeHardware hardware;
    hardware.set_thread_count(1);
    for (std::size_t disk = 0; disk < 2; ++disk) {
      pb::DiskRates& rates = *hardware.add_disks();
      rates.set_read_bytes_per_second(20e6);
      rates.set_write_bytes_per_second(20e6);
      rates.set_is_hard_disk(load.has_hard_disks);
    }
    hardware.set_link_bytes_per_second(load.link_capacity);
    hardware.set_uplink_bytes_per_second(40e6);
    const std::string name = fmt::format("w{}", index);
    workers_[name] = {
        .name = name, .hardware = hardware, .disks = {heartbeat.disks().begin(), heartbeat.disks().end()}};
    workers_[name].disks[0].set_is_unresponsive(load.is_first_disk_hung);
    tracker_.add_heartbeat(name, now_, heartbeat, hardware, fmt::format("rack{}", index % 2));
  }

  WorkerMap workers_;
  UtilizationTracker tracker_;
  SlowdownLog log_;
  pb::JobStatus status_;
  std::vector<Load> loads_{8};
  int now_ = 0;
};

TEST_F(UtilizationTrackerTest, IdleClusterHasNoBottleneck) {
  loads_.assign(loads_.size(), {.disk_utilization = {0, 0}, .link_bytes_per_second = 0, .cpu_utilization = 0.01});
  EXPECT_EQ(run_for(10).bottleneck(), "");
}

TEST_F(UtilizationTrackerTest, OneSaturatedUplinkIsTheBottleneck) {
  for (std::size_t index = 0; index < loads_.size(); ++index) {
    loads_[index].uplink_bytes_per_second = index % 2 == 0 ? 9.5e6 : 4e6;
  }
  const pb::JobStatus status = run_for(10);
  EXPECT_EQ(status.bottleneck(), "uplink");
  EXPECT_NEAR(status.utilization().rbegin()->uplink(), 0.95, 1e-6);
}

TEST_F(UtilizationTrackerTest, ReportsUtilizationAndBottleneckOfUniformCluster) {
  const pb::JobStatus status = run_for(10);
  EXPECT_EQ(status.bottleneck(), "disk");
  EXPECT_THAT(status.stragglers(), testing::IsEmpty());
  EXPECT_NEAR(status.utilization().rbegin()->disk(), 0.9, 1e-6);
  pb::NodeStatus node;
  tracker_.fill_node_status("w3", node);
  EXPECT_NEAR(node.link_utilization(), 0.25, 1e-6);
  EXPECT_NEAR(node.cpu_utilization(), 0.1, 1e-6);
}

TEST_F(UtilizationTrackerTest, NamesStragglersSlowestFirst) {
  loads_[1].disk_bytes_per_second[1] = 7e6;
  loads_[2].disk_bytes_per_second = {10e6, 10e6};
  loads_[3].is_first_disk_hung = true;
  EXPECT_THAT(run_for(10).stragglers(), ElementsAre("w3 disk 0: completes no request",
                                                    StartsWith("w1 disk 1: 7.0 MB/s"), StartsWith("w2 all disks")));
}

TEST_F(UtilizationTrackerTest, ClusterWhoseDisksAreAllSlowIsComparedWithItsCalibration) {
  for (Load& load : loads_) load.disk_bytes_per_second = {7e6, 7e6};
  EXPECT_THAT(run_for(10).stragglers(), ElementsAre("most disks: 7.0 MB/s, calibrated 20.0 MB/s"));
}

TEST_F(UtilizationTrackerTest, HardDiskIsAStragglerOnlyBelowTheRateOfInnerTracks) {
  for (Load& load : loads_) load.has_hard_disks = true;
  loads_[1].disk_bytes_per_second[1] = 7e6;
  loads_[2].disk_bytes_per_second = {10e6, 10e6};
  EXPECT_THAT(run_for(20).stragglers(), ElementsAre(StartsWith("w1 disk 1: 7.0 MB/s")));
}

TEST_F(UtilizationTrackerTest, DriveCacheMakesNoStraggler) {
  for (Load& load : loads_) load = {.has_hard_disks = true, .estimate_factor = 2.75};
  loads_[1].estimate_factor = 0.3;
  EXPECT_THAT(run_for(20).stragglers(), testing::IsEmpty());
}

TEST_F(UtilizationTrackerTest, IgnoresStaleRateOfIdleDisk) {
  loads_[1].disk_bytes_per_second[1] = 1e6;
  loads_[1].disk_utilization[1] = 0;
  EXPECT_THAT(run_for(10).stragglers(), testing::IsEmpty());
}

TEST_F(UtilizationTrackerTest, SlowDiskThatIsHalfIdleIsNoStraggler) {
  loads_[1].disk_bytes_per_second[1] = 7e6;
  loads_[1].disk_utilization[1] = 0.5;
  EXPECT_THAT(run_for(20).slowdowns(), testing::IsEmpty());
}

TEST_F(UtilizationTrackerTest, StragglerStaysOneWhenItsWorkMovesElsewhere) {
  loads_[1].disk_bytes_per_second[1] = 7e6;
  run_for(10);
  loads_[1].disk_utilization[1] = 0.3;
  EXPECT_THAT(run_for(30).stragglers(), ElementsAre(StartsWith("w1 disk 1")));
}

TEST_F(UtilizationTrackerTest, RepeatedShortDelaysAreNoSlowdown) {
  for (int count = 0; count < 10; ++count) {
    loads_[1].estimate_factor = 0.2;
    EXPECT_THAT(run_for(3).stragglers(), testing::IsEmpty());
    loads_[1].estimate_factor = 1;
    EXPECT_THAT(run_for(1).slowdowns(), testing::IsEmpty());
  }
}

TEST_F(UtilizationTrackerTest, HalvedRateIsASlowdownOnlyIfItOutlastsTheRateWindow) {
  for (int count = 0; count < 10; ++count) {
    loads_[1].estimate_factor = 0.5;
    EXPECT_THAT(run_for(3).stragglers(), testing::IsEmpty());
    loads_[1].estimate_factor = 1;
    EXPECT_THAT(run_for(1).slowdowns(), testing::IsEmpty());
  }
  loads_[1].estimate_factor = 0.5;
  EXPECT_EQ(run_for(4).slowdowns_size(), 1);
}

TEST_F(UtilizationTrackerTest, SlowdownOutlastsItsStragglerAndShortInterruptions) {
  for (const auto& [factor, seconds] : {std::pair(1.0, 10), {0.25, 10}, {1, 5}, {0.25, 2}, {1, 60}}) {
    loads_[1].estimate_factor = factor;
    EXPECT_EQ(run_for(seconds).stragglers_size(), factor < 1 ? 1 : 0);
  }
  ASSERT_EQ(status_.slowdowns_size(), 1);
  EXPECT_EQ(status_.slowdowns(0).resource(), "w1 all disks");
  EXPECT_EQ(status_.slowdowns(0).description(), "5.4 MB/s, cluster median 20.0 MB/s");
  EXPECT_EQ(status_.slowdowns(0).start_seconds(), 10);
  EXPECT_EQ(status_.slowdowns(0).end_seconds(), 26);
  EXPECT_NEAR(status_.slowdowns(0).mean_bytes_per_second(), 7.5e6, 0.1e6);
}

TEST_F(UtilizationTrackerTest, NumbersOfStragglersAndSlowdownsAreBounded) {
  loads_.resize(100);
  for (int period = 0; period < 6; ++period) {
    for (int index = 0; index < 100; ++index) loads_[index].estimate_factor = index / 20 == period % 2 ? 0.25 : 1;
    EXPECT_EQ(run_for(30).stragglers_size(), SlowdownLog::kMaxStragglerCount);
  }
  EXPECT_EQ(status_.slowdowns_size(), SlowdownLog::kMaxSlowdownCount);
}

TEST_F(UtilizationTrackerTest, RemovedWorkerLeavesTheMean) {
  loads_.back().disk_utilization = {0, 0};
  run_for(5);
  loads_.pop_back();
  tracker_.remove_worker("w7");
  EXPECT_NEAR(run_for(2).utilization().rbegin()->disk(), 0.9, 1e-6);
}

TEST_F(UtilizationTrackerTest, BoundedHistoryCoversTheWholeJob) {
  run_for(100);
  tracker_.start_job({}, /*submitted_time=*/100, /*now=*/100);
  const pb::JobStatus status = run_for(3000);
  EXPECT_LE(status.utilization_size(), UtilizationTracker::kMaxHistoryLength);
  EXPECT_LT(status.utilization(0).elapsed_seconds(), 30);
  EXPECT_NEAR(status.utilization().rbegin()->elapsed_seconds(), 3000, 30);
}

}  // namespace
}  // namespace pipesort::coordinator
