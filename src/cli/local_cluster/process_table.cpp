#include "cli/local_cluster/process_table.h"

#include <sys/stat.h>

#include "io/paths.h"
#include "io/small_file.h"
#include "util/error.h"
#include "util/json.h"

namespace pipesort::cli {
namespace {

constexpr int kProcessTableVersion = 1;
constexpr Seconds kGracePeriod{10};
// A stopping etcd leader spends seconds on finding a successor, although all that it acknowledged is synced.
constexpr Seconds kEtcdGracePeriod{1};

// Process IDs are meaningful only for the boot and the directory that they were recorded for.
std::string get_table_scope(const ClusterLayout& layout) {
  struct stat status {};
  if (io::get_file_system().stat(layout.directory, status) != 0) {
    throw IoError("cannot stat {}: {}", layout.directory.string(), describe_errno());
  }
  const std::string boot_id = io::read_small_file("/proc/sys/kernel/random/boot_id");
  return fmt::format("{}/{}", boot_id.substr(0, boot_id.find('\n')), status.st_ino);
}

Json describe_process(const ClusterLayout& layout, ProcessSlot slot, ProcessId process) {
  return {{"role", get_role_name(slot.role)},
          {"index", slot.index},
          {"pid", process.pid},
          {"disks", layout.list_disks(slot)},
          {"name", slot.get_name()},
          {"address", net::format_address(layout.get_service_address(slot))},
          {"config", layout.get_config_path(slot)},
          {"log", layout.get_log_path(slot)},
          {"start_ticks", process.start_ticks}};
}

void terminate_role(const ProcessTable& table, ProcessRole role, Seconds grace_period) {
  std::vector<ProcessId> processes;
  for (const auto& [slot, process] : table) {
    if (slot.role == role) processes.push_back(process);
  }
  terminate_processes(processes, grace_period);
}

}  // namespace

ProcessTable load_process_table(const ClusterLayout& layout) {
  const std::filesystem::path path = layout.get_process_table_path();
  if (!io::is_present(path)) return {};
  std::map<std::string, ProcessId> processes_by_name;
  try {
    const Json document = Json::parse(io::read_small_file(path));
    if (document.at("format_version") != kProcessTableVersion) {
      throw InvalidInputError("{}: unsupported format_version={}", path.string(), document.at("format_version").dump());
    }
    if (document.at("scope") != get_table_scope(layout)) return {};
    for (const Json& entry : document.at("processes")) {
      processes_by_name[entry.at("name")] = {.pid = entry.at("pid"), .start_ticks = entry.at("start_ticks")};
    }
  } catch (const Json::exception& error) {
    throw InvalidInputError("{}: {}", path.string(), error.what());
  }
  ProcessTable table;
  for (const ProcessSlot slot : layout.list_slots()) {
    const auto entry = processes_by_name.find(slot.get_name());
    if (entry != processes_by_name.end()) table[slot] = entry->second;
  }
  return table;
}

std::string format_process_table(const ClusterLayout& layout, const ProcessTable& table) {
  Json processes = Json::array();
  for (const auto& [slot, process] : table) processes.push_back(describe_process(layout, slot, process));
  return format_json(Json{{"format_version", kProcessTableVersion},
                          {"scope", get_table_scope(layout)},
                          {"client_config", layout.get_client_config_path()},
                          {"processes", std::move(processes)}},
                     /*indent=*/2);
}

void save_process_table(const ClusterLayout& layout, const ProcessTable& table) {
  io::write_file_atomically(layout.get_process_table_path(), format_process_table(layout, table) + "\n");
}

void terminate_in_order(const ProcessTable& table) {
  terminate_role(table, ProcessRole::kCoordinator, kGracePeriod);
  terminate_role(table, ProcessRole::kWorker, kGracePeriod);
  terminate_role(table, ProcessRole::kEtcd, kEtcdGracePeriod);
}

}  // namespace pipesort::cli
