#include "coordinator/core/space_ledger.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "coordinator/core/job.h"
#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxListedDiskCount = 256;
// A disk that a job would fill to the last byte counts as full, because checksum files and metadata need space too.
constexpr std::uint64_t kMinHeadroomBytes = 256 * kKiB;
constexpr std::uint64_t kRequiredBytesPerHeadroomByte = 256;

struct DiskDemand {
  const WorkerInfo* worker;
  std::size_t disk_index;
  std::uint64_t bytes;

  const pb::DiskStatus& get_disk() const { return worker->disks[disk_index]; }
};

struct FileSystemDemand {
  std::vector<DiskDemand> disks;
  std::uint64_t required_bytes = 0;
  // By other jobs.
  std::uint64_t reserved_bytes = 0;

  // The disks of one file system differ if one of them is read-only or has a quota.
  std::uint64_t get_available_bytes(const DiskDemand& demand) const {
    return demand.get_disk().available_bytes() - std::min(demand.get_disk().available_bytes(), reserved_bytes);
  }

  std::uint64_t get_min_available_bytes() const {
    std::uint64_t available_bytes = UINT64_MAX;
    for (const DiskDemand& demand : disks) available_bytes = std::min(available_bytes, get_available_bytes(demand));
    return available_bytes;
  }

  double get_space_factor() const {
    return static_cast<double>(get_min_available_bytes()) / static_cast<double>(required_bytes);
  }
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
  }
  for (const auto& [other_job_id, reservation] : reservations) {
    if (other_job_id == job_id) continue;
    for (const DiskDemand& demand : list_disk_demands(workers, reservation)) {
      const auto entry = file_systems.find(get_file_system_key(demand));
      if (entry != file_systems.end()) entry->second.reserved_bytes += demand.bytes;
    }
  }
  return file_systems;
}

std::string describe_short_disk(const DiskDemand& demand, const FileSystemDemand& file_system) {
  std::string line = fmt::format("\n  worker {} disk {} ({}): required_bytes={} available_bytes={}",
                                 demand.worker->name, demand.disk_index, demand.get_disk().directory(), demand.bytes,
                                 file_system.get_available_bytes(demand));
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
    for (const DiskDemand& demand : file_system.disks) {
      if (file_system.required_bytes <= file_system.get_available_bytes(demand)) continue;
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

const SpaceRequirement& SpaceLedger::raise_reservation(const std::string& job_id, const SpaceRequirement& requirement) {
  check_space(job_id, requirement);
  SpaceRequirement& reservation = reservations_[job_id];
  for (const auto& [worker, required_bytes] : requirement) {
    std::vector<std::uint64_t>& bytes = reservation[worker];
    bytes.resize(std::max(bytes.size(), required_bytes.size()));
    std::ranges::transform(required_bytes, bytes, bytes.begin(), std::ranges::max);
  }
  return reservation;
}

std::uint64_t SpaceLedger::sum_other_reservations(const std::string& job_id) const {
  std::uint64_t byte_count = 0;
  for (const auto& [other_job_id, reservation] : reservations_) {
    if (other_job_id == job_id) continue;
    for (const DiskDemand& demand : list_disk_demands(workers_, reservation)) byte_count += demand.bytes;
  }
  return byte_count;
}

DiskIdSet SpaceLedger::find_full_disks(const std::string& job_id, const SpacePlanner& plan_space) const {
  DiskIdSet full_disks;
  while (const std::optional<SpaceRequirement> requirement = plan_space(full_disks)) {
    const std::size_t previous_count = full_disks.size();
    for (const auto& [key, file_system] : group_demands(workers_, reservations_, job_id, *requirement)) {
      const std::uint64_t headroom_bytes =
          kMinHeadroomBytes + file_system.required_bytes / kRequiredBytesPerHeadroomByte;
      for (const DiskDemand& demand : file_system.disks) {
        if (file_system.required_bytes + headroom_bytes <= file_system.get_available_bytes(demand)) continue;
        full_disks.emplace(demand.worker->name, demand.disk_index);
      }
    }
    if (full_disks.size() == previous_count) return full_disks;
  }
  return {};
}

WorkerMap SpaceLedger::subtract_reservations(const std::string& job_id) const {
  WorkerMap workers = workers_;
  SpaceRequirement every_disk;
  for (const auto& [name, worker] : workers_) every_disk[name].assign(worker.disks.size(), 1);
  for (const auto& [key, file_system] : group_demands(workers_, reservations_, job_id, every_disk)) {
    for (const DiskDemand& demand : file_system.disks)
      workers.at(demand.worker->name)
          .disks[demand.disk_index]
          .set_available_bytes(file_system.get_available_bytes(demand));
  }
  return workers;
}

double SpaceLedger::get_space_factor(const std::string& job_id, const SpaceRequirement& requirement) const {
  double factor = std::numeric_limits<double>::infinity();
  for (const auto& [key, file_system] : group_demands(workers_, reservations_, job_id, requirement)) {
    factor = std::min(factor, file_system.get_space_factor());
  }
  return factor;
}

std::uint64_t SpaceLedger::get_min_shortage_bytes(const std::string& job_id,
                                                  const SpaceRequirement& requirement) const {
  std::uint64_t required_bytes = 0;
  std::uint64_t available_bytes = 0;
  for (const auto& [key, file_system] : group_demands(workers_, reservations_, job_id, requirement)) {
    required_bytes += file_system.required_bytes;
    available_bytes += file_system.get_min_available_bytes();
  }
  return required_bytes - std::min(required_bytes, available_bytes);
}

SpaceRequirement SpaceLedger::limit_to_available_space(const std::string& job_id, SpaceRequirement requirement) const {
  for (const auto& [key, file_system] : group_demands(workers_, reservations_, job_id, requirement)) {
    const double factor = std::min(1.0, file_system.get_space_factor());
    for (const DiskDemand& demand : file_system.disks)
      requirement[demand.worker->name][demand.disk_index] =
          static_cast<std::uint64_t>(factor * static_cast<double>(demand.bytes));
  }
  return requirement;
}

}  // namespace pipesort::coordinator
