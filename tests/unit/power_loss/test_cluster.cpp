#include "power_loss/test_cluster.h"

#include <algorithm>
#include <future>

#include "catalog/catalog_format.h"
#include "cli/commands/commands.h"
#include "coordinator/server/run_coordinator.h"
#include "coordinator/store/catalog.h"
#include "coordinator/store/stored_manifest.h"
#include "coordinator/store/stored_sort_progress.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "power_loss/durable_state.h"
#include "power_loss/guarantees.h"
#include "util/config.h"
#include "util/descriptor_limit.h"
#include "util/numeric.h"
#include "worker/daemon/worker.h"

namespace pipesort::power_loss {
namespace {

namespace fs = std::filesystem;

std::map<std::string, std::string> list_cluster_files() {
  std::map<std::string, std::string> files{{"client/", ""}};
  for (std::size_t worker_index = 0; worker_index < TestCluster::kWorkerCount; ++worker_index) {
    const std::string worker = TestCluster::get_worker_name(worker_index);
    files[worker + "/export/"];
    for (std::size_t index = 0; index < TestCluster::kDiskCount; ++index) {
      files.merge(list_new_disk_files(fmt::format("{}/disk-{}", worker, index)));
    }
  }
  return files;
}

pb::Manifest make_sort_manifest(const pb::JobRecord& job, const pb::SortProgress& progress) {
  pb::Manifest manifest;
  manifest.mutable_header()->set_dataset_id(job.output_dataset_id());
  manifest.mutable_header()->set_record_size(kRecordSize);
  for (const pb::FinishedRange& range : progress.finished_ranges()) *manifest.add_partitions() = range.partition();
  *manifest.mutable_parity_groups() = progress.parity_groups();
  return manifest;
}

}  // namespace

void run_command(std::vector<std::string> arguments) {
  arguments.emplace_back("--quiet");
  std::vector<const char*> pointers{"pipesort"};
  for (const std::string& argument : arguments) pointers.push_back(argument.c_str());
  // A command changes the signal mask of its thread.
  std::async(std::launch::async, [&] {
    cli::Context context;
    cli::run_command_line(static_cast<int>(pointers.size()), pointers.data(),
                          [&](cli::Command root) { cli::add_all_commands(context, root); });
  }).get();
}

std::map<std::string, std::string> list_new_disk_files(const std::string& directory) {
  return {{directory + "/calibration.json",
           R"({"format_version": 1, "disk": {"read_bytes_per_second": 1e8, "write_bytes_per_second": 1e8}})"}};
}

TestCluster::TestCluster()
    : api_({.coordinators = {api_address_}, .credentials_directory = catalog_.etcd.credentials.ca_path.parent_path()}),
      file_system_(list_cluster_files()) {
  raise_descriptor_limit();
  const std::string credentials = quote_toml(catalog_.etcd.credentials.ca_path.parent_path().string());
  // The catalog is read while the file system is locked, so a slow machine must not look like a failure.
  constexpr const char* kTemplate = R"(credentials_directory = {}
listen_address = "{}"
api_address = "{}"
etcd_endpoints = ["{}"]
catalog_prefix = "{}"
election_timeout = "60s"
failure_timeout = "60s"
log_level = "error"
)";
  io::write_file_atomically(
      get_coordinator_config_path(),
      fmt::format(kTemplate, credentials, net::format_address(listen_address_), net::format_address(api_address_),
                  net::format_address(catalog_.etcd.endpoints[0]), catalog_.prefix));
  io::write_file_atomically(directory_.get_path() / "client.toml",
                            fmt::format("credentials_directory = {}\ncoordinators = [\"{}\"]\n", credentials,
                                        net::format_address(api_address_)));
  coordinator_ = std::jthread(
      [this](const std::stop_token& stop) { coordinator::run_coordinator(get_coordinator_config_path(), stop); });
  // The coordinator replaces the logger of the process, which no other thread may use meanwhile.
  api_.list_nodes();
  start_all_workers();
  set_guarantee_source([] { return std::vector<Guarantee>(); });
}

TestCluster::~TestCluster() {
  file_system_.set_guarantee_source({});
  for (auto& [name, worker] : workers_) worker.request_stop();
  file_system_.set_blocking(false);
}

void TestCluster::run(std::vector<std::string> arguments) {
  const std::string description = "after the command " + arguments.front();
  arguments.insert(arguments.end(), {"--cluster", directory_.get_path()});
  run_command(std::move(arguments));
  file_system_.add_crash_point(description);
}

std::vector<pb::Manifest> TestCluster::read_manifests() {
  const std::lock_guard lock(etcd_mutex_);
  catalog::CatalogEntries entries =
      catalog::read_catalog_snapshot(etcd_, catalog::CatalogCipher(catalog_.etcd.credentials), catalog_.prefix).entries;
  catalog::apply_pending_change(entries);
  std::vector<pb::Manifest> manifests;
  for (const auto& entry : entries) {
    if (entry.first.starts_with(coordinator::kDatasetPrefix)) manifests.push_back(coordinator::unpack_manifest(entry));
  }
  for (const auto& job : coordinator::take_catalog_entries<pb::JobRecord>(entries, coordinator::kJobPrefix)) {
    if (const auto progress = coordinator::StoredSortProgress::parse(entries, job.status().job_id()))
      manifests.push_back(make_sort_manifest(job, *progress));
  }
  return manifests;
}

void TestCluster::set_guarantee_source(const RecordingFileSystem::GuaranteeSource& source) {
  file_system_.set_guarantee_source([this, source] {
    std::vector<Guarantee> guarantees = source();
    std::ranges::move(make_manifest_guarantees(read_manifests()), std::back_inserter(guarantees));
    return guarantees;
  });
}

void TestCluster::fail_disk(const pb::Replica& replica) {
  workers_.erase(replica.worker());
  worker::WorkerConfig config = make_worker_config(replica.worker());
  config.disks.at(replica.disk_index()).directory += "-missing";
  start_workers({config});
}

void TestCluster::restart_after_power_loss() {
  file_system_.fail_syncs_after(0);
  for (auto& [name, worker] : workers_) worker.request_stop();
  file_system_.set_blocking(false);
  workers_.clear();
  file_system_.resume_syncs();
  const History history = file_system_.get_history();
  DurableState state(history);
  for (const auto& event : history.events) {
    if (const auto* change = std::get_if<EntryChange>(&event)) state.apply_event(*change);
    if (const auto* sync = std::get_if<Sync>(&event)) state.apply_event(*sync);
  }
  for (std::size_t index = 0; index < kWorkerCount; ++index) {
    const fs::path directory = file_system_.get_root() / get_worker_name(index);
    io::remove_tree(directory);
    write_image(state.get_synced_image(get_worker_name(index)), directory);
  }
  file_system_.restart_recording();
  start_all_workers();
}

worker::WorkerConfig TestCluster::make_worker_config(const std::string& name) {
  const fs::path directory = file_system_.get_root() / name;
  // The host name tells this start of the worker from earlier ones.
  worker::WorkerConfig config{.name = name,
                              .host_name = format_id(generate_random_id()),
                              .failure_domain = name,
                              .listen_address = {"127.0.0.1", 0},
                              .advertised_address = {"127.0.0.1", 0},
                              .coordinators = {net::format_address(listen_address_)},
                              .credentials_directory = catalog_.etcd.credentials.ca_path.parent_path(),
                              .export_roots = {directory / "export"},
                              .memory_bytes = 64 * kMiB,
                              .thread_count = 1};
  for (std::size_t index = 0; index < kDiskCount; ++index) {
    config.disks.push_back({.directory = directory / fmt::format("disk-{}", index)});
  }
  return config;
}

void TestCluster::start_workers(const std::vector<worker::WorkerConfig>& configs) {
  for (const worker::WorkerConfig& config : configs) {
    workers_[config.name] = std::jthread([config](const std::stop_token& stop) { worker::serve_worker(config, stop); });
  }
  for (const worker::WorkerConfig& config : configs) {
    const auto is_registered = [&] {
      return std::ranges::count(api_.list_nodes().nodes(), config.host_name, &pb::NodeStatus::host) > 0;
    };
    require_true(catalog::poll_until(is_registered), config.name + " has not registered");
  }
}

void TestCluster::start_all_workers() {
  std::vector<worker::WorkerConfig> configs;
  configs.reserve(kWorkerCount);
  for (std::size_t index = 0; index < kWorkerCount; ++index)
    configs.push_back(make_worker_config(get_worker_name(index)));
  start_workers(configs);
}

}  // namespace pipesort::power_loss
