#include "cli/local_cluster/cluster_files.h"

#include <fmt/format.h>

#include "io/disk/disk_emulation.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "net/security/credentials.h"
#include "util/config.h"
#include "util/cpu_count.h"
#include "worker/link_emulator.h"

namespace pipesort::cli {
namespace {

constexpr std::size_t kMaxWorkerThreadCount = 4;

using AddressGetter = net::Address (ClusterLayout::*)(ProcessSlot) const;

std::string format_toml_array(std::vector<std::string> values) {
  for (std::string& value : values) value = quote_toml(value);
  return fmt::format("[{}]", fmt::join(values, ", "));
}

std::string format_addresses(const ClusterLayout& layout, ProcessRole role, std::uint32_t count,
                             AddressGetter get_address) {
  std::vector<std::string> addresses;
  for (std::uint32_t index = 0; index < count; ++index) {
    addresses.push_back(net::format_address((layout.*get_address)({role, index})));
  }
  return format_toml_array(addresses);
}

// etcd resolves relative paths against its working directory, which is the process directory.
std::string format_etcd_config(const ClusterLayout& layout, ProcessSlot slot) {
  const net::Credentials credentials = net::load_credentials(layout.get_credentials_directory());
  const auto format_path = [&](const std::filesystem::path& path) {
    return path.lexically_relative(layout.get_process_directory(slot)).string();
  };
  const std::string security = fmt::format(
      "  cert-file: {}\n  key-file: {}\n  trusted-ca-file: {}\n  client-cert-auth: true",
      format_path(credentials.certificate_path), format_path(credentials.key_path), format_path(credentials.ca_path));
  std::vector<std::string> members;
  for (std::uint32_t index = 0; index < layout.settings.etcd_member_count; ++index) {
    const ProcessSlot member{ProcessRole::kEtcd, index};
    members.push_back(
        fmt::format("{}=https://{}", member.get_name(), net::format_address(layout.get_internal_address(member))));
  }
  constexpr const char* kTemplate = R"(name: {0}
data-dir: data
listen-client-urls: https://{1}
advertise-client-urls: https://{1}
listen-peer-urls: https://{2}
initial-advertise-peer-urls: https://{2}
initial-cluster: {3}
enable-grpc-gateway: true
logger: zap
# At level warn, etcd logs each request to its JSON gateway.
log-level: error
client-transport-security:
{4}
peer-transport-security:
{4}
)";
  return fmt::format(kTemplate, slot.get_name(), net::format_address(layout.get_service_address(slot)),
                     net::format_address(layout.get_internal_address(slot)), fmt::join(members, ","), security);
}

std::string format_coordinator_config(const ClusterLayout& layout, ProcessSlot slot) {
  const ClusterSettings& settings = layout.settings;
  constexpr const char* kTemplate = R"(name = "{}"
api_address = "{}"
listen_address = "{}"
etcd_endpoints = {}
credentials_directory = "../credentials"
tls = {}
failure_timeout = "{}s"
)";
  return fmt::format(
      kTemplate, slot.get_name(), net::format_address(layout.get_service_address(slot)),
      net::format_address(layout.get_internal_address(slot)),
      format_addresses(layout, ProcessRole::kEtcd, settings.etcd_member_count, &ClusterLayout::get_service_address),
      settings.tls, settings.failure_timeout.count());
}

std::string format_disk_paths(const ClusterLayout& layout, ProcessSlot slot, std::string_view entry_name) {
  std::vector<std::string> paths;
  for (const std::filesystem::path& disk : layout.list_disks(slot)) {
    paths.push_back((entry_name.empty() ? disk.filename() : disk.filename() / entry_name).string());
  }
  return format_toml_array(paths);
}

std::string format_worker_config(const ClusterLayout& layout, ProcessSlot slot) {
  const ClusterSettings& settings = layout.settings;
  const std::size_t thread_count =
      settings.thread_count > 0
          ? settings.thread_count
          : std::clamp<std::size_t>(get_cpu_count() / settings.node_count, 1, kMaxWorkerThreadCount);
  constexpr const char* kTemplate = R"(name = "{0}"
failure_domain = "{0}"
listen_address = "{1}"
coordinators = {2}
credentials_directory = "../credentials"
tls = {3}
memory = {4}
threads = {5}
disks = {6}
import_roots = {7}
export_roots = {8}
{12}
[emulation]
disk_files = {9}
link_bandwidth = "{10}B/s"
link_file = "{11}"
{13})";
  std::string rack_line;
  std::string uplink_line;
  if (settings.rack_count > 0) {
    const std::string rack = ClusterLayout::get_rack_name(slot.index % settings.rack_count);
    rack_line = fmt::format("rack = \"{}\"\n", rack);
    uplink_line = fmt::format("uplink_file = \"../{}/{}\"\n", rack, kLinkFileName);
  }
  return fmt::format(kTemplate, slot.get_name(), net::format_address(layout.get_service_address(slot)),
                     format_addresses(layout, ProcessRole::kCoordinator, settings.coordinator_count,
                                      &ClusterLayout::get_internal_address),
                     settings.tls, settings.memory_bytes, thread_count, format_disk_paths(layout, slot, ""),
                     format_disk_paths(layout, slot, kImportRootName), format_disk_paths(layout, slot, kExportRootName),
                     format_disk_paths(layout, slot, kEmulationFileName), settings.link_bytes_per_second, kLinkFileName,
                     rack_line + format_s3_settings(settings), uplink_line);
}

std::string format_process_config(const ClusterLayout& layout, ProcessSlot slot) {
  if (slot.role == ProcessRole::kEtcd) return format_etcd_config(layout, slot);
  return slot.role == ProcessRole::kCoordinator ? format_coordinator_config(layout, slot)
                                                : format_worker_config(layout, slot);
}

// The first worker of a rack also gets the file of the uplink.
void write_link_files(const ClusterLayout& layout, ProcessSlot slot, bool overwrite) {
  const auto write_file = [&](const std::filesystem::path& path, double bytes_per_second) {
    if (overwrite || !io::is_present(path)) worker::write_link_file(path, bytes_per_second);
  };
  write_file(layout.get_process_directory(slot) / kLinkFileName, layout.settings.link_bytes_per_second);
  if (slot.index >= layout.settings.rack_count) return;
  io::make_directories_durably(layout.get_uplink_file(slot.index).parent_path());
  write_file(layout.get_uplink_file(slot.index), layout.settings.uplink_bytes_per_second);
}

}  // namespace

void write_client_config(const ClusterLayout& layout) {
  const ClusterSettings& settings = layout.settings;
  io::write_file_atomically(layout.get_client_config_path(),
                            fmt::format("coordinators = {}\ncredentials_directory = \"credentials\"\ntls = {}\n",
                                        format_addresses(layout, ProcessRole::kCoordinator, settings.coordinator_count,
                                                         &ClusterLayout::get_service_address),
                                        settings.tls));
}

void write_process_files(const ClusterLayout& layout, ProcessSlot slot, bool overwrite) {
  io::make_directories_durably(layout.get_process_directory(slot));
  if (overwrite || !io::is_present(layout.get_config_path(slot))) {
    io::write_file_atomically(layout.get_config_path(slot), format_process_config(layout, slot));
  }
  if (slot.role == ProcessRole::kWorker) write_link_files(layout, slot, overwrite);
  for (const std::filesystem::path& disk : layout.list_disks(slot)) {
    io::make_directories_durably(disk);
    // The worker syncs its disk directories when it starts.
    io::make_directory(disk / kImportRootName);
    io::make_directory(disk / kExportRootName);
    if (overwrite || !io::is_present(disk / kEmulationFileName)) {
      io::write_disk_emulation(disk / kEmulationFileName, {.bytes_per_second = layout.settings.disk_bytes_per_second,
                                                           .seek_seconds = layout.settings.seek_time.count()});
    }
  }
}

}  // namespace pipesort::cli
