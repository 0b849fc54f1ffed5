#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "io/disk.h"

namespace pipesort {

enum class DiskPolicy : std::uint8_t {
  // Every disk reads and writes, in time slices.
  kTimeSliced,
  // Writes go only to the half of the disks that has the least to read; see journal/disk-policy.md.
  kSeparateRoles,
};

// The disks of one node, and the thread that enforces their I/O deadlines. Thread-safe.
class DiskSet {
 public:
  // Throws InvalidInputError if `disks` is empty.
  explicit DiskSet(const std::vector<DiskOptions>& disks, DiskPolicy policy = DiskPolicy::kTimeSliced);

  // Includes failed disks, so indexes are stable.
  std::size_t get_disk_count() const { return disks_.size(); }
  // Throws InvalidInputError if `disk_index` is out of range.
  Disk& get_disk(std::size_t disk_index) const;

  // Returns the index of the usable disk with room for `bytes` that will finish its remaining work (queued requests and
  // declared reads) first. Submit the write before choosing again. Throws NoSpaceError if no usable disk has room, and
  // DiskFailedError if none is usable.
  std::size_t choose_write_disk(std::uint64_t bytes);

  // Announces writes that will be placed by choose_write_disk(). Optional: it lets a disk with more to read take its
  // share of the writes from the start, instead of none until the others have caught up.
  DeclaredBytes declare_writes(std::uint64_t bytes);

  // Sum of the current rates of the usable disks.
  double get_bytes_per_second() const;

 private:
  const DiskPolicy policy_;
  std::vector<std::unique_ptr<Disk>> disks_;
  const std::shared_ptr<DeclaredBytes::Counter> declared_write_bytes_ = std::make_shared<DeclaredBytes::Counter>(0);
  // Rotates the choice among equally good disks.
  std::atomic<std::size_t> choice_count_ = 0;
  std::jthread watchdog_;
};

}  // namespace pipesort
