#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "io/disk/disk.h"
#include "io/disk/write_placement.h"

namespace pipesort::io {

// The disks of one node, and the thread that enforces their I/O deadlines and finds stalled ones. Thread-safe.
class DiskSet {
 public:
  // Throws InvalidInputError if `disks` is empty, or unless all have the same positive io_timeout.
  explicit DiskSet(const std::vector<DiskOptions>& disks, DiskPolicy policy = DiskPolicy::kTimeSliced);
  ~DiskSet();

  // Includes failed disks, so indexes are stable.
  std::size_t get_disk_count() const { return disks_.size(); }
  // Throws InvalidInputError if `disk_index` is out of range.
  Disk& get_disk(std::size_t disk_index) const;

  // Returns the queue for the calls below `root`, an import root or export root. A missed deadline fails no disk, but
  // the calls of this queue fail with IoError until the hung ones have returned.
  std::shared_ptr<CallQueue> get_root_calls(const std::filesystem::path& root);

  // Returns the index of a usable disk with space for `bytes`, chosen so that all disks finish their remaining work
  // (queued requests, declared reads and future writes) together. A stalled disk is the last resort. Submit the write
  // before choosing again. Throws NoSpaceError if no usable disk has space, and DiskFailedError if none is usable.
  std::size_t choose_write_disk(std::uint64_t bytes);

  // Announces writes that choose_write_disk() will place. If none are declared, it assumes as many bytes as are
  // declared for reading.
  DeclaredBytes declare_writes(std::uint64_t bytes);

  // Compares the current rate of a disk with those of the other usable disks; see util/slowness.h.
  bool is_disk_slow(std::size_t disk_index) const;

  // Sum of the current rates of the usable disks.
  double get_bytes_per_second() const;

  // No further disk becomes stalled during the next `duration`.
  void postpone_stalls(Clock::duration duration) { earliest_stall_time_ = Clock::now() + duration; }

 private:
  double get_typical_rate_without(std::size_t disk_index) const;
  void detect_stalls(std::vector<StallDetector>& detectors);
  void run_watchdog(const std::stop_token& stop);
  std::vector<std::shared_ptr<CallQueue>> list_root_calls();

  const DiskPolicy policy_;
  std::vector<std::unique_ptr<Disk>> disks_;
  Seconds io_timeout_{};
  Mutex mutex_;
  std::map<std::filesystem::path, std::shared_ptr<CallQueue>> root_calls_ GUARDED_BY(mutex_);
  std::atomic<Clock::time_point> earliest_stall_time_;
  const std::shared_ptr<DeclaredBytes::Counter> declared_write_bytes_ = std::make_shared<DeclaredBytes::Counter>(0);
  // Rotates the choice among equally good disks.
  std::atomic<std::size_t> choice_count_ = 0;
  std::jthread watchdog_;
};

}  // namespace pipesort::io
