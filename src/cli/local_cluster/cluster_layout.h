#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/local_cluster/cluster_settings.h"
#include "net/transport/address.h"

namespace pipesort::cli {

// Entries of each disk directory.
inline constexpr const char* kImportRootName = "import";
inline constexpr const char* kExportRootName = "export";
inline constexpr const char* kEmulationFileName = "emulation.toml";
// In each worker's and each rack's directory.
inline constexpr const char* kLinkFileName = "link.toml";

// In start order.
enum class ProcessRole : std::uint8_t { kEtcd, kCoordinator, kWorker };

const char* get_role_name(ProcessRole role);

struct ProcessSlot {
  ProcessRole role = ProcessRole::kWorker;
  std::uint32_t index = 0;

  // Such as "worker-3". It names the process's directory, and a worker in the cluster.
  std::string get_name() const;
  auto operator<=>(const ProcessSlot&) const = default;
};

// Where the files and listeners of a one-machine cluster are.
struct ClusterLayout {
  // Absolute.
  std::filesystem::path directory;
  ClusterSettings settings;

  // In start order.
  std::vector<ProcessSlot> list_slots() const;

  std::filesystem::path get_settings_path() const { return directory / "cluster.toml"; }
  std::filesystem::path get_process_table_path() const { return directory / "cluster.json"; }
  std::filesystem::path get_client_config_path() const { return directory / "client.toml"; }
  std::filesystem::path get_credentials_directory() const { return directory / "credentials"; }
  std::filesystem::path get_process_directory(ProcessSlot slot) const { return directory / slot.get_name(); }
  std::filesystem::path get_config_path(ProcessSlot slot) const;
  std::filesystem::path get_log_path(ProcessSlot slot) const;
  // Such as "rack-3". It also names the rack's directory.
  static std::string get_rack_name(std::uint32_t rack_index) { return "rack-" + std::to_string(rack_index); }
  std::filesystem::path get_uplink_file(std::uint32_t rack_index) const {
    return directory / get_rack_name(rack_index) / kLinkFileName;
  }
  // Empty unless `slot` is a worker.
  std::vector<std::filesystem::path> list_disks(ProcessSlot slot) const;

  // The listener for clients: etcd's API, a coordinator's HTTP API, or a worker's transport.
  net::Address get_service_address(ProcessSlot slot) const;
  // The second listener: etcd's for its peers, or a coordinator's for the workers.
  net::Address get_internal_address(ProcessSlot slot) const;
  // The number of ports from settings.first_port that the cluster may use.
  std::uint32_t get_port_count() const;
};

}  // namespace pipesort::cli
