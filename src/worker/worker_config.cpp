#include "worker/worker_config.h"

#include <algorithm>

#include "io/config_file.h"
#include "io/disk/call_queue.h"
#include "io/disk/disk_limits.h"
#include "io/paths.h"
#include "net/transport/address_config.h"
#include "plan/pipeline_settings.h"
#include "storage/files/file_store.h"
#include "util/cpu_count.h"
#include "util/name.h"

namespace pipesort::worker {
namespace {

// The planner's allowance for the process covers this many disks.
constexpr std::size_t kCoveredDiskCount = 4;
// Each further disk was measured to take 0.45 MiB.
constexpr std::size_t kDisksPerMiB = 2;
// With one request running and one waiting in the kernel, a disk delivers what one core can process.
constexpr std::size_t kQueueDepthPerThread = 2;
constexpr std::int64_t kMaxThreadCount = 4096;

std::string get_worker_name(const ConfigTable& table, const std::string& host_name) {
  std::string name = table.get_string("name", host_name);
  try {
    validate_name("worker name", name);
  } catch (const InvalidInputError& error) {
    table.reject_value("name", error.what());
  }
  return name;
}

std::string get_label(const ConfigTable& table, std::string_view key, const std::string& default_value = "") {
  std::string label = table.get_string(key, default_value);
  const auto is_control = [](unsigned char character) { return std::iscntrl(character) != 0; };
  if (label.empty() || label.size() > kMaxNameSize || std::ranges::any_of(label, is_control)) {
    table.reject_value(key, fmt::format("must have 1 to {} bytes and no control character", kMaxNameSize));
  }
  return label;
}

constexpr Seconds kResolutionTimeout{10};

// A path on a file system that has failed or hangs cannot be resolved, and must not prevent the start.
std::vector<std::filesystem::path> get_resolved_paths(const ConfigTable& table, std::string_view key,
                                                      Seconds timeout = kResolutionTimeout) {
  std::vector<std::filesystem::path> paths = table.get_paths(key);
  for (std::filesystem::path& path : paths) {
    const auto resolved = std::make_shared<std::filesystem::path>(path);
    const io::DiskFuture resolution;
    std::make_shared<io::CallQueue>(1)->submit(
        {}, [resolved] { *resolved = io::resolve_dangling_links(*resolved); }, resolution.make_callback());
    if (resolution.wait_for(timeout, /*stop=*/{})) path = *resolved;
  }
  return paths;
}

void load_addresses(const ConfigTable& table, WorkerConfig& config) {
  config.listen_address = net::get_address(table, "listen_address", "127.0.0.1:7402");
  config.advertised_address = net::get_address(table, "advertised_address", net::format_address(config.listen_address));
  if (net::is_wildcard_host(config.advertised_address.host)) {
    table.reject_value(table.contains("advertised_address") ? "advertised_address" : "listen_address",
                       "other workers cannot connect to a wildcard; set advertised_address to this host's address");
  }
  for (const net::Address& address : net::get_addresses(table, "coordinators"))
    config.coordinators.push_back(net::format_address(address));
}

std::vector<io::DiskOptions> load_disks(const ConfigTable& table, const ConfigTable& emulation) {
  const Seconds io_timeout = table.get_duration("io_timeout", io::DiskOptions().io_timeout);
  if (io_timeout <= Seconds::zero()) table.reject_value("io_timeout", "must be positive");
  const std::vector<std::filesystem::path> directories =
      get_resolved_paths(table, "disks", std::min(io_timeout, kResolutionTimeout));
  if (directories.empty() || std::ssize(directories) > io::kMaxDiskCount) {
    table.reject_value("disks", fmt::format("must list 1 to {} directories", io::kMaxDiskCount));
  }
  const std::vector<std::filesystem::path> emulation_files = emulation.get_paths("disk_files");
  if (!emulation_files.empty() && emulation_files.size() != directories.size()) {
    emulation.reject_value("disk_files", fmt::format("must list one file for each of {} disks", directories.size()));
  }
  std::vector<io::DiskOptions> disks;
  for (const std::filesystem::path& directory : directories) {
    const auto overlaps = [&](const io::DiskOptions& other) {
      return storage::is_within_directory(directory, other.directory) ||
             storage::is_within_directory(other.directory, directory);
    };
    if (std::ranges::any_of(disks, overlaps)) {
      table.reject_value("disks", fmt::format("{} overlaps an earlier directory", directory.string()));
    }
    disks.push_back({directory, emulation_files.empty() ? "" : emulation_files[disks.size()], io_timeout});
  }
  return disks;
}

}  // namespace

std::uint64_t get_plannable_memory_bytes(const WorkerConfig& config) {
  constexpr std::uint64_t kDiskOverheadBytes = kMiB;
  // libcurl and its libraries, and the connections of the steps that have no memory budget.
  constexpr std::uint64_t kObjectStoreOverheadBytes = 12 * kMiB;
  const std::uint64_t overhead_bytes =
      subtract_saturating(config.disks.size(), kCoveredDiskCount) * kDiskOverheadBytes +
      (config.s3 ? kObjectStoreOverheadBytes : 0);
  return config.memory_bytes - std::min(overhead_bytes, config.memory_bytes - plan::kMinWorkerMemoryBytes);
}

WorkerConfig load_worker_config(const std::filesystem::path& path) {
  const ConfigTable table = io::load_config_file(path);
  const ConfigTable emulation = table.get_table("emulation");
  WorkerConfig config;
  config.host_name = net::get_host_name();
  config.name = get_worker_name(table, config.host_name);
  config.failure_domain = get_label(table, "failure_domain", config.host_name);
  if (table.contains("rack")) config.rack = get_label(table, "rack");
  load_addresses(table, config);
  config.credentials_directory = table.get_path("credentials_directory");
  config.force_tls = table.get_bool("tls", false);
  config.disks = load_disks(table, emulation);
  config.import_roots = get_resolved_paths(table, "import_roots");
  config.export_roots = get_resolved_paths(table, "export_roots");
  config.s3 = net::load_s3_settings(table);
  config.memory_bytes = table.get_size("memory");
  const std::uint64_t min_memory_bytes =
      plan::kMinWorkerMemoryBytes +
      divide_rounding_up(subtract_saturating(config.disks.size(), kCoveredDiskCount), kDisksPerMiB) * kMiB;
  if (config.memory_bytes < min_memory_bytes) {
    table.reject_value("memory", fmt::format("must be at least {}MiB for disk_count={}", min_memory_bytes / kMiB,
                                             config.disks.size()));
  }
  config.thread_count = table.get_integer("threads", 1, kMaxThreadCount, get_cpu_count());
  for (io::DiskOptions& disk : config.disks) disk.max_queue_depth = kQueueDepthPerThread * config.thread_count;
  config.link_bytes_per_second = emulation.get_rate("link_bandwidth", 0);
  if (emulation.contains("link_file")) config.link_file = emulation.get_path("link_file");
  if (emulation.contains("uplink_file")) config.uplink_file = emulation.get_path("uplink_file");
  if (!config.uplink_file.empty() && config.rack.empty()) emulation.reject_value("uplink_file", "needs a rack");
  config.log_level = table.get_string("log_level", "info");
  table.reject_unknown_keys();
  return config;
}

}  // namespace pipesort::worker
