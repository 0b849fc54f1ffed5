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

TEST_F(TombstoneTest, TombstonesExceedTheirLimitOnlyWhileAWorkerIsDown) {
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

}  // namespace
}  // namespace pipesort::coordinator::simulation
