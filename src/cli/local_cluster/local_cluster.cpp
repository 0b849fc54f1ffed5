#include "cli/local_cluster/local_cluster.h"

#include <sys/file.h>

#include <algorithm>

#include "cli/local_cluster/cluster_files.h"
#include "cli/local_cluster/loopback_ports.h"
#include "io/disk/disk_emulation.h"
#include "io/paths.h"
#include "net/security/credentials.h"
#include "util/concurrency/parallel.h"
#include "util/error.h"
#include "util/file_descriptor.h"
#include "worker/link_emulator.h"

namespace pipesort::cli {
namespace {

// Each file is synced, and the file system commits concurrent syncs together.
constexpr std::size_t kFileWriterCount = 32;

FileDescriptor lock_directory(const std::filesystem::path& directory) {
  FileDescriptor lock = io::get_file_system().open(directory, O_RDONLY | O_DIRECTORY, 0);
  if (!lock || io::get_file_system().flock(lock.get(), LOCK_EX) != 0) {
    throw InvalidInputError("cannot lock cluster directory {}: {}", directory.string(), describe_errno());
  }
  return lock;
}

bool holds_cluster(const std::filesystem::path& directory) {
  return io::is_present(ClusterLayout{.directory = directory}.get_settings_path());
}

ClusterLayout load_layout(const std::filesystem::path& directory) {
  if (!holds_cluster(directory)) {
    throw InvalidInputError("directory {} holds no cluster: cluster.toml is missing", directory.string());
  }
  ClusterLayout layout{.directory = io::resolve_path(directory)};
  layout.settings = load_cluster_settings(layout.get_settings_path());
  return layout;
}

bool is_alive(const ProcessTable::value_type& entry) {
  return get_process_state(entry.second) != ProcessState::kExited;
}

void write_all_process_files(const ClusterLayout& layout, bool overwrite) {
  const std::vector<ProcessSlot> slots = layout.list_slots();
  run_in_parallel(slots.size(), kFileWriterCount, [&](std::size_t index, const std::stop_token&) {
    write_process_files(layout, slots[index], overwrite);
  });
}

LocalCluster create_cluster(ClusterLayout layout) {
  validate_racks(layout.settings);
  for (const std::filesystem::path& path : {layout.get_client_config_path(), layout.get_process_table_path()}) {
    if (io::is_present(path)) throw RefusedError("{} exists, and is not part of a cluster", path.string());
  }
  const net::Address first_address = choose_loopback_ports(layout.get_port_count());
  layout.settings.host = first_address.host;
  layout.settings.first_port = first_address.port;
  net::create_credentials(layout.get_credentials_directory(), {first_address.host});
  save_cluster_settings(layout.get_settings_path(), layout.settings);
  write_client_config(layout);
  write_all_process_files(layout, /*overwrite=*/true);
  return {.layout = layout};
}

LocalCluster reopen_cluster(const ClusterLayout& stored, const std::function<void(ClusterSettings&)>& update_settings) {
  ClusterLayout requested = stored;
  update_settings(requested.settings);
  ProcessTable processes = load_process_table(stored);
  const bool is_running = std::ranges::any_of(processes, is_alive);
  validate_settings_change(stored.settings, requested.settings, is_running);
  const bool is_reconfigured = !is_running && requested.settings != stored.settings;
  if (is_reconfigured) processes.clear();
  if (is_reconfigured || !io::is_present(requested.get_client_config_path())) write_client_config(requested);
  write_all_process_files(requested, is_reconfigured);
  save_cluster_settings(requested.get_settings_path(), requested.settings);
  return {.layout = requested, .processes = processes};
}

}  // namespace

LocalCluster start_local_cluster(const std::filesystem::path& directory,
                                 const std::function<void(ClusterSettings&)>& update_settings,
                                 const WaitCallback& on_wait, const std::stop_token& stop) {
  ClusterSettings new_settings;
  update_settings(new_settings);
  if (new_settings.node_count == 0 && !holds_cluster(directory)) {
    throw InvalidInputError("--nodes is required, because directory {} holds no cluster yet", directory.string());
  }
  try {
    io::make_directories_durably(directory);
  } catch (const IoError& error) {
    throw InvalidInputError("cannot create cluster directory {}: {}", directory.string(), error.what());
  }
  const FileDescriptor lock = lock_directory(directory);
  LocalCluster cluster = holds_cluster(directory) ? reopen_cluster(load_layout(directory), update_settings)
                                                  : create_cluster({io::resolve_path(directory), new_settings});
  cluster.processes = launch_processes(cluster.layout, cluster.processes, on_wait, stop);
  return cluster;
}

void stop_local_cluster(const std::filesystem::path& directory) {
  const FileDescriptor lock = lock_directory(directory);
  terminate_in_order(load_process_table(load_layout(directory)));
}

void throttle_local_disk(const std::filesystem::path& directory, const DiskThrottle& throttle) {
  const ClusterLayout layout = load_layout(directory);
  if (throttle.node_index >= layout.settings.node_count || throttle.disk_index >= layout.settings.disk_count) {
    throw InvalidInputError("--node={} --disk={} is outside the cluster's {} nodes of {} disks, counted from 0",
                            throttle.node_index, throttle.disk_index, layout.settings.node_count,
                            layout.settings.disk_count);
  }
  const std::filesystem::path path =
      layout.list_disks({ProcessRole::kWorker, throttle.node_index}).at(throttle.disk_index) / kEmulationFileName;
  io::DiskEmulation emulation = io::read_disk_emulation(path);
  emulation.bytes_per_second = throttle.bytes_per_second;
  if (throttle.seek_time) emulation.seek_seconds = throttle.seek_time->count();
  io::write_disk_emulation(path, emulation);
}

void throttle_local_link(const std::filesystem::path& directory, std::uint32_t node_index, double bytes_per_second) {
  const std::filesystem::path path =
      ClusterLayout{.directory = directory}.get_process_directory({ProcessRole::kWorker, node_index}) / kLinkFileName;
  if (!io::is_present(path)) {
    throw InvalidInputError("--node={} is no worker of this cluster: {} is missing", node_index, path.string());
  }
  worker::write_link_file(path, bytes_per_second);
}

void throttle_local_uplink(const std::filesystem::path& directory, std::uint32_t rack_index, double bytes_per_second) {
  const ClusterLayout layout = load_layout(directory);
  if (rack_index >= layout.settings.rack_count) {
    throw InvalidInputError("--rack={} is outside the cluster's {} racks, counted from 0", rack_index,
                            layout.settings.rack_count);
  }
  worker::write_link_file(layout.get_uplink_file(rack_index), bytes_per_second);
}

}  // namespace pipesort::cli
