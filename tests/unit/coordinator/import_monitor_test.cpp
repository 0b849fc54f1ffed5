#include "coordinator/simulation/cluster_test.h"
#include "coordinator/store/catalog.h"
#include "coordinator/store/stored_manifest.h"

namespace pipesort::coordinator::simulation {
namespace {

class ImportMonitorTest : public ClusterTest {
 protected:
  std::size_t count_workers_with_tasks() const {
    return std::ranges::count_if(cluster_.world.workers, [](const auto& worker) { return worker->count_tasks() > 0; });
  }
  // Makes the next leader find a dataset "input" whose replicas are imported.
  void store_imported_input() {
    generate_input(/*replica_count=*/1);
    cluster_.run_until("the tasks are released", [&] { return count_workers_with_tasks() == 0; });
    pb::Manifest manifest = get_leader().get_manifest("input");
    manifest.mutable_header()->set_has_checksum(false);
    for (pb::Partition& partition : *manifest.mutable_partitions()) {
      for (pb::DataFile& file : *partition.mutable_files())
        file.mutable_replicas(0)->mutable_imported()->set_path("/a");
    }
    cluster_.stop_leader(0);
    cluster_.store.entries.at(make_catalog_key(kDatasetPrefix, manifest.header().dataset_id())) =
        pack_manifest(manifest).SerializeAsString();
  }
};

TEST_F(ImportMonitorTest, WorkerStaysSuspectWhileTheCheckOfItsChangeRuns) {
  store_imported_input();
  for (const auto& worker : cluster_.world.workers) worker->is_hung = true;
  cluster_.run_until("a check runs on each worker", [&] { return count_workers_with_tasks() == kWorkerCount; });
  const std::uint64_t request_number = get_leader().request_import_check(ImportCheckScope::kSuspectWorkers);
  EXPECT_FALSE(get_leader().are_imports_checked(request_number));

  for (const auto& worker : cluster_.world.workers) worker->is_hung = false;
  cluster_.run_until("the checks end", [&] { return get_leader().are_imports_checked(request_number); });
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
