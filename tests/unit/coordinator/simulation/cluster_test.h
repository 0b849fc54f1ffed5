#pragma once

#include <gmock/gmock.h>

#include <algorithm>

#include "coordinator/simulation/simulated_cluster.h"
#include "util/error.h"

namespace pipesort::coordinator::simulation {

// Four workers and a dataset named "input".
class ClusterTest : public testing::Test {
 protected:
  static constexpr std::size_t kWorkerCount = 4;
  static constexpr std::uint64_t kRecordCount = 96;

  explicit ClusterTest(const CoordinatorOptions& options = make_short_timeouts(),
                       double disk_bytes_per_second = kFastDiskBytesPerSecond, std::size_t worker_count = kWorkerCount)
      : cluster_(/*seed=*/1, worker_count, options, disk_bytes_per_second) {}

  Coordinator& get_leader() { return cluster_.get_leader(); }

  void generate_input(std::uint32_t replica_count) {
    ASSERT_EQ(cluster_.run_job(make_generate_request("input", kRecordCount, replica_count)).state(),
              pb::JobStatus::succeeded);
  }

  // Submits job "sort", and runs until all workers are in `phase` or later.
  void start_sort_until(pb::RoundProgress::Phase phase) {
    get_leader().submit_job(make_sort_request("sort", "input", "output"));
    cluster_.run_until("the phase is reached", [&] {
      return std::ranges::all_of(cluster_.world.workers,
                                 [&](const auto& worker) { return worker->get_round_phase() >= phase; });
    });
  }

  void set_available_bytes(std::size_t worker_index, std::uint64_t available_bytes) {
    for (ModelDisk& disk : cluster_.get_worker(worker_index).disks) disk.available_bytes = available_bytes;
  }

  std::size_t count_files() const {
    std::size_t file_count = 0;
    for (const auto& worker : cluster_.world.workers) file_count += worker->count_files();
    return file_count;
  }

  static std::uint64_t get_counter(const pb::JobStatus& status, const std::string& kind) {
    return status.counters().contains(kind) ? status.counters().at(kind) : 0;
  }

  SimulatedCluster cluster_;
};

}  // namespace pipesort::coordinator::simulation
