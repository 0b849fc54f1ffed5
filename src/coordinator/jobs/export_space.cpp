#include "coordinator/jobs/export_space.h"

#include <algorithm>

namespace pipesort::coordinator {

ExportSpacePlan plan_export_space(const JobContext& context,
                                  const std::map<std::string, std::vector<pb::Section>>& assignment,
                                  std::uint64_t record_size, const TaskOutcomes& inspections,
                                  bool subtracts_reservations) {
  const WorkerMap unreserved_workers = context.get_space_ledger().subtract_reservations(context.get_job_id());
  // By host and file system ID.
  std::map<std::pair<std::string, std::uint64_t>, std::uint64_t> planned_bytes;
  ExportSpacePlan plan;
  for (const auto& [name, sections] : assignment) {
    const WorkerInfo& worker = context.get_workers().at(name);
    const auto find_disk_index = [&](std::uint64_t file_system_id) -> std::size_t {
      return std::ranges::find(worker.disks, file_system_id, &pb::DiskStatus::file_system_id) - worker.disks.begin();
    };
    // Available bytes and ID.
    std::vector<std::pair<std::uint64_t, std::uint64_t>> file_systems;
    std::uint64_t available_bytes = 0;
    for (const auto& [id, byte_count] : inspections.at(name).report.dataset_result().export_().available_bytes()) {
      std::uint64_t reserved_bytes = planned_bytes[{worker.host, id}];
      if (const std::size_t index = find_disk_index(id); subtracts_reservations && index < worker.disks.size()) {
        reserved_bytes +=
            worker.disks[index].available_bytes() - unreserved_workers.at(name).disks[index].available_bytes();
      }
      available_bytes += file_systems.emplace_back(byte_count - std::min(byte_count, reserved_bytes), id).first;
    }
    std::uint64_t required_bytes = 0;
    for (const pb::Section& section : sections) required_bytes += section.record_count() * record_size;
    if (!file_systems.empty() && required_bytes > available_bytes) {
      plan.shortages[name] =
          fmt::format("worker {} has required_bytes={} available_bytes={}", name, required_bytes, available_bytes);
      continue;
    }
    std::ranges::sort(file_systems);
    std::size_t remaining_count = file_systems.size();
    for (const auto& [byte_count, id] : file_systems) {
      const std::uint64_t share_bytes = std::min(byte_count, required_bytes / remaining_count);
      --remaining_count;
      required_bytes -= share_bytes;
      planned_bytes[{worker.host, id}] += share_bytes;
      plan.requirement[name].resize(worker.disks.size());
      if (const std::size_t index = find_disk_index(id); index < worker.disks.size()) {
        plan.requirement[name][index] = share_bytes;
      }
    }
  }
  return plan;
}

}  // namespace pipesort::coordinator
