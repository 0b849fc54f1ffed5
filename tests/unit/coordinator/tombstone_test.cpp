#include "coordinator/simulation/cluster_test.h"
#include "coordinator/store/catalog.h"

namespace pipesort::coordinator::simulation {
namespace {

class TombstoneTest : public ClusterTest {
 protected:
  TombstoneTest() : ClusterTest(make_options()) { generate_input(/*replica_count=*/2); }

  static CoordinatorOptions make_options() {
    CoordinatorOptions options = make_short_timeouts();
    options.max_tombstone_count = 1;
    return options;
  }

  void create_and_remove_dataset() {
    generate_input(/*replica_count=*/2);
    get_leader().remove_dataset("input");
  }
};

TEST_F(TombstoneTest, ReturningWorkerIsCleanedOfAllDeletedDatasets) {
  cluster_.stop_worker(0);
  cluster_.run_until("the worker is down", [this] { return cluster_.counters["worker_lost"] > 0; });
  get_leader().remove_dataset("input");
  create_and_remove_dataset();
  cluster_.restart_worker(0);
  cluster_.run_until("all files are deleted", [this] { return count_files() == 0; });

  create_and_remove_dataset();
  const auto is_tombstone = [](const auto& entry) { return entry.first.starts_with(kTombstonePrefix); };
  cluster_.run_until("one tombstone is left",
                     [&] { return std::ranges::count_if(cluster_.store.entries, is_tombstone) == 1; });
}

TEST_F(TombstoneTest, ReturningDiskIsCleanedOfAllDeletedDatasets) {
  cluster_.get_worker(0).disks[0].has_failed = true;
  cluster_.run_until("the disk has failed", [this] { return cluster_.counters["disk_failed"] > 0; });
  get_leader().remove_dataset("input");
  for (int count = 0; count < 3; ++count) {
    create_and_remove_dataset();
    cluster_.stop_leader(0);
    cluster_.run_for(5);
  }
  ASSERT_GT(count_files(), 0);
  cluster_.get_worker(0).disks[0].has_failed = false;
  cluster_.restart_worker(0);
  cluster_.run_until("all files are deleted", [this] { return count_files() == 0; });
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
