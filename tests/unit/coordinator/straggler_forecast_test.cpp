#include "coordinator/sort/forecast/straggler_forecast.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "coordinator/sort/forecast/restoration_forecast.h"

namespace pipesort::coordinator {
namespace {

class MemberPaceTest : public testing::Test {
 protected:
  void advance(int seconds, double bytes_per_second) {
    for (int second = 0; second < seconds; ++second) {
      counters_ = {counters_.seconds + 1, counters_.finished_bytes + bytes_per_second};
      pace_.add_counters(counters_);
      // Ticks are more frequent than heartbeats.
      pace_.add_counters(counters_);
    }
  }

  PassCounters counters_;
  MemberPace pace_{/*window_seconds=*/15};
};

TEST_F(MemberPaceTest, FollowsASlowdownOnceItHasEvidence) {
  advance(2, 100);
  EXPECT_EQ(pace_.estimate_seconds(1000), 0);
  advance(20, 100);
  EXPECT_NEAR(pace_.estimate_seconds(1000), 10, 1e-6);
  advance(30, 20);
  EXPECT_NEAR(pace_.estimate_seconds(1000), 50, 1);
}

TEST_F(MemberPaceTest, EstimateOfAStalledMemberIsBounded) {
  advance(101, 100);
  advance(100, 0);
  EXPECT_NEAR(pace_.estimate_seconds(1000), 200, 1e-6);
}

TEST(StragglerTimeTest, MeasuredTimeCountsOnceHalfHaveEndedThePass) {
  std::vector<MemberTime> times = {{.seconds = 300}, {.seconds = 100}, {.seconds = 100}, {.has_finished = true}};
  EXPECT_EQ(find_straggler_seconds(times), 0);
  times[2] = {.has_finished = true};
  EXPECT_EQ(find_straggler_seconds(times), 300);
}

TEST(StragglerTimeTest, SaturatedCpuCountsAtOnceIfItIsFarBehind) {
  std::vector<MemberTime> times(4, {.seconds = 100, .is_cpu_saturated = true});
  times[1].seconds = 120;
  EXPECT_EQ(find_straggler_seconds(times), 0);
  times[1].seconds = 300;
  EXPECT_EQ(find_straggler_seconds(times), 300);
}

TEST(StragglerTimeTest, SyncLastsAsLongAsTheQueuedWritesOfTheSlowestDiskThatHasNotStalled) {
  WorkerInfo worker;
  for (const double rate : {100.0, 2.0, 0.001}) {
    worker.disks.emplace_back().set_current_bytes_per_second(rate);
    worker.usage.add_queued_write_bytes(1000);
  }
  worker.disks.back().set_is_stalled(true);
  EXPECT_EQ(estimate_sync_seconds(worker), 500);
}

// Each has one disk of 1 MB/s, and a link of 10 MB/s.
WorkerMap make_restoring_workers(int worker_count, double uplink_bytes_per_second = 0) {
  WorkerMap workers;
  for (int index = 0; index < worker_count; ++index) {
    WorkerInfo worker{.name = fmt::format("worker-{}", index), .rack = fmt::format("rack-{}", index % 2)};
    worker.is_live = true;
    worker.disks.emplace_back();
    pb::DiskRates& disk = *worker.hardware.add_disks();
    disk.set_read_bytes_per_second(1e6);
    disk.set_write_bytes_per_second(1e6);
    worker.hardware.set_link_bytes_per_second(1e7);
    worker.hardware.set_uplink_bytes_per_second(uplink_bytes_per_second);
    workers[worker.name] = worker;
  }
  return workers;
}

TEST(RestorationTest, LostMemberExposesTheRowsOfItsRing) {
  const plan::SortShape shape{.has_output_parity = true};
  const RestorationDemand demand{.exposed_bytes = 14e9, .abandoning_worker_count = 1};
  // In one ring, all output is read again, and gets a seventh of parity.
  EXPECT_NEAR(predict_restoration(demand, shape, make_restoring_workers(15)).encoding, 16e3 / 15, 1e-6);
  EXPECT_NEAR(predict_restoration(demand, shape, make_restoring_workers(159)).encoding, 16e2 / 159, 1e-6);
  EXPECT_EQ(predict_restoration({.exposed_bytes = 14e9}, shape, make_restoring_workers(16)).encoding, 0);
}

TEST(RestorationTest, RebuildingReadsAllColumnsThroughTheUplinks) {
  const plan::SortShape shape{.has_output_parity = true};
  const RestorationDemand demand{.missing_bytes = 16e6};
  EXPECT_NEAR(predict_restoration(demand, shape, make_restoring_workers(16)).copy, 15, 1e-6);
  EXPECT_NEAR(predict_restoration(demand, shape, make_restoring_workers(16, 1e6)).copy, 56, 1e-6);
  EXPECT_NEAR(predict_restoration(demand, {.output_replica_count = 2}, make_restoring_workers(16)).copy, 2, 1e-6);
}

TEST(RestorationTest, RecentProgressOfEachStageRaisesItsPrediction) {
  const RestorationSeconds predicted{.copy = 10, .encoding = 20};
  RestorationForecast forecast;
  EXPECT_EQ(forecast.estimate_seconds(predicted, /*is_copying=*/true, 0, 100), 30);
  EXPECT_EQ(forecast.estimate_seconds(predicted, /*is_copying=*/true, 0.25, 110), 30 + 20);
  EXPECT_EQ(forecast.estimate_seconds(predicted, /*is_copying=*/false, 0, 140), 20);
  EXPECT_EQ(forecast.estimate_seconds(predicted, /*is_copying=*/false, 0.5, 144), 10);
  // The last tasks need 20 s for a tenth.
  EXPECT_NEAR(forecast.estimate_seconds(predicted, /*is_copying=*/false, 0.6, 164), 80, 2);
}

}  // namespace
}  // namespace pipesort::coordinator
