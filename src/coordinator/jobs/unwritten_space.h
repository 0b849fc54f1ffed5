#pragma once

#include <algorithm>
#include <map>

#include "coordinator/tasks/job_support.h"

namespace pipesort::coordinator {

// The bytes that a job has allocated on each disk, and by which the disk's available bytes have not fallen yet.
class UnwrittenSpace {
 public:
  void add_file(const WorkerMap& workers, const DiskId& disk, std::uint64_t byte_count) {
    const Account initial{.initial_available_bytes = get_available_bytes(workers, disk)};
    accounts_.try_emplace(disk, initial).first->second.allocated_bytes += byte_count;
  }

  std::uint64_t get_bytes(const WorkerMap& workers, const DiskId& disk) const {
    const auto entry = accounts_.find(disk);
    if (entry == accounts_.end()) return 0;
    const auto [initial_bytes, allocated_bytes] = entry->second;
    const std::uint64_t written_bytes = initial_bytes - std::min(initial_bytes, get_available_bytes(workers, disk));
    return allocated_bytes - std::min(allocated_bytes, written_bytes);
  }

  std::uint64_t sum_bytes(const WorkerMap& workers) const {
    std::uint64_t byte_count = 0;
    for (const auto& [disk, account] : accounts_) byte_count += get_bytes(workers, disk);
    return byte_count;
  }

 private:
  struct Account {
    std::uint64_t initial_available_bytes = 0;
    std::uint64_t allocated_bytes = 0;
  };

  static std::uint64_t get_available_bytes(const WorkerMap& workers, const DiskId& disk) {
    // The worker may have returned with fewer disks.
    const std::vector<pb::DiskStatus>& disks = workers.at(disk.first).disks;
    return disk.second < disks.size() ? disks[disk.second].available_bytes() : 0;
  }

  std::map<DiskId, Account> accounts_;
};

}  // namespace pipesort::coordinator
