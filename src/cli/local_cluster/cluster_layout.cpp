#include "cli/local_cluster/cluster_layout.h"

#include <fmt/format.h>

#include <array>

namespace pipesort::cli {
namespace {

// Each role has a fixed range of ports, so that adding processes moves none.
constexpr std::uint32_t kFirstEtcdPortOffset = 2 * kMaxLocalCoordinatorCount;
constexpr std::uint32_t kFirstWorkerPortOffset = kFirstEtcdPortOffset + 2 * kMaxLocalEtcdMemberCount;

std::uint32_t get_port_offset(ProcessSlot slot) {
  if (slot.role == ProcessRole::kWorker) return kFirstWorkerPortOffset + slot.index;
  return (slot.role == ProcessRole::kEtcd ? kFirstEtcdPortOffset : 0) + 2 * slot.index;
}

}  // namespace

const char* get_role_name(ProcessRole role) {
  constexpr std::array kNames = {"etcd", "coordinator", "worker"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::string ProcessSlot::get_name() const { return fmt::format("{}-{}", get_role_name(role), index); }

std::vector<ProcessSlot> ClusterLayout::list_slots() const {
  std::vector<ProcessSlot> slots;
  const auto add_slots = [&](ProcessRole role, std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) slots.push_back({role, index});
  };
  add_slots(ProcessRole::kEtcd, settings.etcd_member_count);
  add_slots(ProcessRole::kCoordinator, settings.coordinator_count);
  add_slots(ProcessRole::kWorker, settings.node_count);
  return slots;
}

std::filesystem::path ClusterLayout::get_config_path(ProcessSlot slot) const {
  return get_process_directory(slot) /
         fmt::format("{}.{}", get_role_name(slot.role), slot.role == ProcessRole::kEtcd ? "yaml" : "toml");
}

std::filesystem::path ClusterLayout::get_log_path(ProcessSlot slot) const {
  return get_process_directory(slot) / fmt::format("{}.log", get_role_name(slot.role));
}

std::vector<std::filesystem::path> ClusterLayout::list_disks(ProcessSlot slot) const {
  std::vector<std::filesystem::path> disks;
  for (std::uint32_t index = 0; slot.role == ProcessRole::kWorker && index < settings.disk_count; ++index) {
    disks.push_back(get_process_directory(slot) / fmt::format("disk-{}", index));
  }
  return disks;
}

net::Address ClusterLayout::get_service_address(ProcessSlot slot) const {
  return {settings.host, static_cast<std::uint16_t>(settings.first_port + get_port_offset(slot))};
}

net::Address ClusterLayout::get_internal_address(ProcessSlot slot) const {
  net::Address address = get_service_address(slot);
  ++address.port;
  return address;
}

std::uint32_t ClusterLayout::get_port_count() const { return kFirstWorkerPortOffset + settings.node_count; }

}  // namespace pipesort::cli
