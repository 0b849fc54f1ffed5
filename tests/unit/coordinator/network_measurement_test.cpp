#include "coordinator/health/network_measurement.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

WorkerMap make_racked_workers(int rack_count, int rack_size, int workers_per_host) {
  WorkerMap workers;
  for (int index = 0; index < rack_count * rack_size; ++index) {
    const std::string name = fmt::format("worker-{}", index);
    workers[name] = {.name = name,
                     .failure_domain = fmt::format("host-{}", index / workers_per_host),
                     .rack = fmt::format("rack-{}", index / rack_size),
                     .is_live = true};
  }
  return workers;
}

TEST(NetworkMeasurementTest, EachLinkHasOneSenderAtATimeFromAnotherHostOfItsRack) {
  const WorkerMap workers = make_racked_workers(/*rack_count=*/10, /*rack_size=*/40, /*workers_per_host=*/4);
  const MeasurementTasks tasks = plan_link_measurement(list_measurable_workers(workers));
  for (const int peer_index : {0, 1}) {
    std::set<std::string> receivers;
    for (const auto& [name, task] : tasks) {
      const WorkerInfo& peer = workers.at(task.calibrate().peer_workers(peer_index));
      ASSERT_EQ(peer.rack, workers.at(name).rack);
      ASSERT_NE(peer.failure_domain, workers.at(name).failure_domain);
      receivers.insert(peer.name);
    }
    EXPECT_EQ(receivers.size(), workers.size());
  }
}

TEST(NetworkMeasurementTest, UplinkTrafficLeavesTheRackAndReachesAllWorkersEvenly) {
  for (const int rack_count : {2, 8, 25}) {
    const WorkerMap workers = make_racked_workers(rack_count, /*rack_size=*/40, /*workers_per_host=*/1);
    std::map<std::string, int> sender_counts;
    for (const auto& [name, task] : plan_uplink_measurement(list_measurable_workers(workers))) {
      for (const std::string& peer : task.calibrate().peer_workers()) {
        ASSERT_NE(workers.at(peer).rack, workers.at(name).rack);
        ++sender_counts[peer];
      }
    }
    for (const auto& [name, worker] : workers) ASSERT_EQ(sender_counts[name], std::min(rack_count - 1, 16));
  }
  EXPECT_TRUE(plan_uplink_measurement(list_measurable_workers(make_racked_workers(1, 4, 1))).empty());
}

TEST(NetworkMeasurementTest, UplinkIsTheSumOfTheSharesUnlessMostAreMissing) {
  const WorkerMap workers = make_racked_workers(/*rack_count=*/2, /*rack_size=*/3, /*workers_per_host=*/1);
  const MeasurementTasks tasks = plan_uplink_storage(
      list_measurable_workers(workers), {{"worker-0", 5}, {"worker-1", 7}, {"worker-3", 9}, {"worker-4", 0}});
  EXPECT_EQ(tasks.size(), 3);
  EXPECT_EQ(tasks.at("worker-2").calibrate().uplink_bytes_per_second(), 12);
}

}  // namespace
}  // namespace pipesort::coordinator
