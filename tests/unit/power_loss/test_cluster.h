#pragma once

#include <thread>

#include "catalog/etcd_process.h"
#include "client/api_client.h"
#include "power_loss/recording_file_system.h"
#include "proto/dataset.pb.h"
#include "worker/worker_config.h"

namespace pipesort::power_loss {

inline constexpr std::size_t kRecordSize = 100;

// Runs a command line of the program in this process, with --quiet. Throws what the command throws.
void run_command(std::vector<std::string> arguments);

// Returns the files with which a disk skips the calibration at a worker's start.
std::map<std::string, std::string> list_new_disk_files(const std::string& directory);

// A real coordinator and real workers, as threads of this process, over a RecordingFileSystem. The catalog is in a real
// etcd, which loses nothing. Each crash point guarantees every file that the catalog names at that moment.
class TestCluster {
 public:
  static constexpr std::size_t kWorkerCount = 5;
  static constexpr std::size_t kDiskCount = 2;

  // Returns when all workers have registered.
  TestCluster();
  ~TestCluster();

  RecordingFileSystem& get_file_system() { return file_system_; }
  client::ApiClient& get_api() { return api_; }
  static std::string get_worker_name(std::size_t index) { return fmt::format("worker-{}", index); }
  std::filesystem::path get_coordinator_config_path() const { return directory_.get_path() / "coordinator.toml"; }

  // Runs a client command, and adds a crash point.
  void run(std::vector<std::string> arguments);
  // Returns the manifests of the published datasets, and one for the finished ranges of each running sort.
  std::vector<pb::Manifest> read_manifests();
  // Adds to the guarantees of each later crash point.
  void set_guarantee_source(const RecordingFileSystem::GuaranteeSource& source);

  // Restarts the worker with a missing directory for that disk. Its files stay where they are.
  void fail_disk(const pb::Replica& replica);
  // Stops all workers, lets blocked syncs fail, discards what their disks have not synced, and starts them again.
  void restart_after_power_loss();

 private:
  worker::WorkerConfig make_worker_config(const std::string& name);
  void start_workers(const std::vector<worker::WorkerConfig>& configs);
  void start_all_workers();

  const catalog::CatalogOptions catalog_ = catalog::EtcdProcess::get_shared().make_options();
  const TemporaryDirectory directory_;
  const net::Address listen_address_ = catalog::reserve_loopback_address();
  const net::Address api_address_ = catalog::reserve_loopback_address();
  client::ApiClient api_;
  RecordingFileSystem file_system_;
  std::mutex etcd_mutex_;
  catalog::EtcdClient etcd_{catalog_.etcd, Seconds(60)};
  std::jthread coordinator_;
  // By name.
  std::map<std::string, std::jthread> workers_;
};

}  // namespace pipesort::power_loss
