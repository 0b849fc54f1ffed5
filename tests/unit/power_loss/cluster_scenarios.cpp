#include <gtest/gtest.h>

#include "io/paths.h"
#include "io/small_file.h"
#include "power_loss/guarantees.h"
#include "power_loss/sample_records.h"
#include "power_loss/scenarios.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::power_loss {
namespace {

namespace fs = std::filesystem;

std::size_t count_replicas_on(TestCluster& cluster, const pb::Replica& disk) {
  const auto is_on_disk = [&](const pb::Replica& replica) {
    return replica.worker() == disk.worker() && replica.disk_index() == disk.disk_index();
  };
  std::size_t count = 0;
  for (const pb::Manifest& manifest : cluster.read_manifests()) {
    for (const pb::DataFile* file : storage::list_files(manifest)) {
      count += std::ranges::count_if(file->replicas(), is_on_disk);
    }
  }
  return count;
}

History record_put_sort_and_repair(const std::string& protection) {
  const SampleRecords records;
  TestCluster cluster;
  cluster.run({"put", "input", records.get_path(), protection});
  cluster.run({"sort", "input", "output", protection});
  const pb::Replica lost_replica = cluster.read_manifests().at(0).partitions(0).files(0).replicas(0);
  cluster.fail_disk(lost_replica);
  cluster.run({"repair"});
  EXPECT_EQ(count_replicas_on(cluster, lost_replica), 0);
  cluster.run({"rm", "input"});
  return cluster.get_file_system().get_history();
}

fs::path get_export_directory(std::size_t worker_index, const std::string& name) {
  return fs::path(TestCluster::get_worker_name(worker_index)) / "export" / name;
}

std::string concatenate_export(TestCluster& cluster, const std::string& name) {
  Files files;
  for (std::size_t index = 0; index < TestCluster::kWorkerCount; ++index) {
    files.merge(read_visible_files(cluster.get_file_system().get_root() / get_export_directory(index, name)));
  }
  std::string bytes;
  for (const auto& [file_name, contents] : files) bytes += contents;
  return bytes;
}

History record_export() {
  const SampleRecords records;
  TestCluster cluster;
  RecordingFileSystem& file_system = cluster.get_file_system();
  cluster.run({"put", "input", records.get_path(), "--replicas=1"});
  cluster.run({"sort", "input", "output", "--replicas=1"});
  std::map<fs::path, std::shared_ptr<std::set<Files>>> exports;
  for (std::size_t index = 0; index < TestCluster::kWorkerCount; ++index) {
    const fs::path directory = get_export_directory(index, "a/b");
    exports[directory] = std::make_shared<std::set<Files>>();
    file_system.set_guarantee(make_export_guarantee(directory, exports[directory]));
  }
  // _SUCCESS on any worker stands for the files of all.
  cluster.set_guarantee_source([exports, root = file_system.get_root()] {
    std::vector<Guarantee> guarantees;
    std::vector<fs::path> generation_paths;
    for (const auto& [directory, files] : exports) {
      for (const std::string& name : io::list_names(root / directory.parent_path())) {
        if (name.starts_with('.')) generation_paths.push_back(directory.parent_path() / name / directory.filename());
      }
    }
    const auto has_marker = [&](const fs::path& path) { return io::is_present(root / path / "_SUCCESS"); };
    if (std::ranges::none_of(generation_paths, has_marker)) return guarantees;
    for (const fs::path& path : generation_paths)
      guarantees.push_back(make_exported_files_guarantee(path, read_visible_files(root / path), false));
    return guarantees;
  });
  cluster.run({"export", "output", "a/b"});
  EXPECT_TRUE(concatenate_export(cluster, "a/b") == records.get_sorted_bytes());
  for (const auto& [directory, files] : exports) {
    files->insert(read_visible_files(file_system.get_root() / directory));
    file_system.set_guarantee(make_exported_files_guarantee(directory, *files->begin(), true));
  }
  return file_system.get_history();
}

History record_get_and_backup() {
  const SampleRecords records;
  TestCluster cluster;
  RecordingFileSystem& file_system = cluster.get_file_system();
  cluster.run({"put", "input", records.get_path(), "--replicas=1"});
  const fs::path path = file_system.get_root() / "client/file";
  record_replacement(file_system, "client/file", [&] {
    run_command({"catalog", "backup", path, "--config", cluster.get_coordinator_config_path()});
  });
  record_replacement(file_system, "client/file", [&] { cluster.run({"get", "input", path}); });
  EXPECT_TRUE(io::read_small_file(path) == io::read_small_file(records.get_path()));
  return file_system.get_history();
}

// Each restart takes a few tenths of a second. PIPESORT_POWER_LOSS_STRIDE=1 tries every sync.
std::size_t get_sync_stride() {
  const char* const value = std::getenv("PIPESORT_POWER_LOSS_STRIDE");
  return value != nullptr ? std::stoul(value) : 17;
}

// These tests continue the job after the power loss.
class ClusterRecoveryTest : public testing::Test {
 protected:
  ClusterRecoveryTest() {
    cluster_.get_file_system().set_guarantee_source({});
    cluster_.run({"put", "input", records_.get_path(), "--parity"});
    cluster_.restart_after_power_loss();
  }

  // All workers lose power at the sync after the first `sync_count`. Returns false if the job has ended before that.
  bool run_job_with_power_loss(std::vector<std::string> arguments, const std::string& job_id, std::size_t sync_count) {
    RecordingFileSystem& file_system = cluster_.get_file_system();
    file_system.set_blocking(true);
    file_system.fail_syncs_after(sync_count);
    arguments.insert(arguments.end(), {"--detach", "--job-id", job_id});
    cluster_.run(arguments);
    const auto has_succeeded = [&] { return cluster_.get_api().get_job(job_id).state() == pb::JobStatus::succeeded; };
    require_true(catalog::poll_until([&] { return file_system.has_failed_sync() || has_succeeded(); }),
                 "the job is stuck");
    const bool is_interrupted = !has_succeeded();
    cluster_.restart_after_power_loss();
    cluster_.run({"wait", job_id});
    return is_interrupted;
  }

  void expect_sorted_dataset(const std::string& name) {
    const fs::path path = cluster_.get_file_system().get_root() / "client" / name;
    cluster_.run({"get", name, path});
    EXPECT_TRUE(io::read_small_file(path) == records_.get_sorted_bytes()) << name;
  }

  const SampleRecords records_;
  TestCluster cluster_;
};

TEST_F(ClusterRecoveryTest, SortFinishesAfterAllWorkersLosePower) {
  for (const std::string protection : {"replicas=2", "parity"}) {
    bool is_interrupted = true;
    for (std::size_t sync_count = 0; is_interrupted; sync_count += get_sync_stride()) {
      const std::string name = fmt::format("{}-{}", protection.front(), sync_count);
      is_interrupted = run_job_with_power_loss({"sort", "input", name, "--" + protection}, name, sync_count);
      expect_sorted_dataset(name);
      cluster_.run({"rm", name});
    }
  }
}

TEST_F(ClusterRecoveryTest, ExportFinishesAfterAllWorkersLosePower) {
  cluster_.run({"sort", "input", "output"});
  bool is_interrupted = true;
  for (std::size_t sync_count = 0; is_interrupted; sync_count += get_sync_stride()) {
    const std::string name = fmt::format("export-{}", sync_count);
    is_interrupted = run_job_with_power_loss({"export", "output", name}, name, sync_count);
    EXPECT_TRUE(concatenate_export(cluster_, name) == records_.get_sorted_bytes()) << name;
  }
}

}  // namespace

std::vector<Scenario> list_cluster_scenarios() {
  return {{"PutSortAndRepairWithReplicas", [] { return record_put_sort_and_repair("--replicas=2"); }},
          {"PutSortAndRepairWithParity", [] { return record_put_sort_and_repair("--parity"); }},
          {"Export", record_export},
          {"GetAndCatalogBackup", record_get_and_backup}};
}

}  // namespace pipesort::power_loss
