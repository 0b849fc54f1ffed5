#include "coordinator/core/space_ledger.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "coordinator/core/job.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxListedDiskCount = 256;

struct DiskDemand {
  const WorkerInfo* worker;
  std::size_t disk_index;
  std::uint64_t bytes;

  const pb::DiskStatus& get_disk() const { return worker->disks[disk_index]; }
};

struct FileSystemDemand {
  std::vector<DiskDemand> disks;
  std::uint64_t required_bytes = 0;
  // Not reserved by other jobs.
  std::uint64_t available_bytes = std::numeric_limits<std::uint64_t>::max();
};

// Host and file system ID.
using FileSystemKey = std::pair<std::string, std::uint64_t>;

FileSystemKey get_file_system_key(const DiskDemand& demand) {
  return {demand.worker->host, demand.get_disk().file_system_id()};
}

std::vector<DiskDemand> list_disk_demands(const WorkerMap& workers, const SpaceRequirement& requirement) {
  std::vector<DiskDemand> demands;
  for (const auto& [name, disk_bytes] : requirement) {
    const auto entry = workers.find(name);
    if (entry == workers.end()) continue;
    for (std::size_t index = 0; index < std::min(disk_bytes.size(), entry->second.disks.size()); ++index) {
      if (disk_bytes[index] > 0) demands.push_back({&entry->second, index, disk_bytes[index]});
    }
  }
  return demands;
}

std::map<FileSystemKey, FileSystemDemand> group_demands(const WorkerMap& workers,
                                                        const std::map<std::string, SpaceRequirement>& reservations,
                                                        const std::string& job_id,
                                                        const SpaceRequirement& requirement) {
  std::map<FileSystemKey, FileSystemDemand> file_systems;
  for (const DiskDemand& demand : list_disk_demands(workers, requirement)) {
    FileSystemDemand& file_system = file_systems[get_file_system_key(demand)];
    file_system.disks.push_back(demand);
    file_system.required_bytes += demand.bytes;
    file_system.available_bytes = std::min(file_system.available_bytes, demand.get_disk().available_bytes());
  }
  for (const auto& [other_job_id, reservation] : reservations) {
    if (other_job_id == job_id) continue;
    for (const DiskDemand& demand : list_disk_demands(workers, reservation)) {
      const auto entry = file_systems.find(get_file_system_key(demand));
      if (entry == file_systems.end()) continue;
      entry->second.available_bytes -= std::min(entry->second.available_bytes, demand.bytes);
    }
  }
  return file_systems;
}

std::string describe_short_disk(const DiskDemand& demand, const FileSystemDemand& file_system) {
  std::string line =
      fmt::format("\n  worker {} disk {} ({}): required_bytes={} available_bytes={}", demand.worker->name,
                  demand.disk_index, demand.get_disk().directory(), demand.bytes, file_system.available_bytes);
  if (file_system.disks.size() > 1) {
    line += fmt::format(" on a file system whose {} disks require {} bytes", file_system.disks.size(),
                        file_system.required_bytes);
  }
  return line;
}

}  // namespace

void SpaceLedger::check_space(const std::string& job_id, const SpaceRequirement& requirement) const {
  std::string lines;
  std::size_t short_disk_count = 0;
  for (const auto& [key, file_system] : group_demands(workers_, reservations_, job_id, requirement)) {
    if (file_system.required_bytes <= file_system.available_bytes) continue;
    for (const DiskDemand& demand : file_system.disks) {
      if (++short_disk_count <= kMaxListedDiskCount) lines += describe_short_disk(demand, file_system);
    }
  }
  if (short_disk_count > kMaxListedDiskCount) {
    lines += fmt::format("\n  and {} more disks", short_disk_count - kMaxListedDiskCount);
  }
  if (short_disk_count > 0)
    throw InsufficientSpaceError("not enough disk space on {} disks:{}", short_disk_count, lines);
}

void SpaceLedger::reserve_space(const std::string& job_id, const SpaceRequirement& requirement) {
  check_space(job_id, requirement);
  reservations_[job_id] = requirement;
}

double SpaceLedger::get_space_factor(const std::string& job_id, const SpaceRequirement& requirement) const {
  double factor = std::numeric_limits<double>::infinity();
  for (const auto& [key, file_system] : group_demands(workers_, reservations_, job_id, requirement)) {
    factor = std::min(
        factor, static_cast<double>(file_system.available_bytes) / static_cast<double>(file_system.required_bytes));
  }
  return factor;
}

}  // namespace pipesort::coordinator
