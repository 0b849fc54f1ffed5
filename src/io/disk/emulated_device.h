#pragma once

#include <atomic>
#include <string>

#include "io/disk/device.h"
#include "io/disk/disk_emulation.h"
#include "util/concurrency/mutex.h"

namespace pipesort::io {

// The monotonic clock. Tests override it.
class TimeSource {
 public:
  virtual ~TimeSource() = default;
  virtual Clock::time_point get_time();
  // Throws CancelledError.
  virtual void sleep_until(Clock::time_point time, const std::stop_token& stop);
};

// Does the real I/O, then holds the operation until seek + size / rate has passed. One head serves reads, writes and
// syncs; every operation that does not continue the previous one costs a seek, and so does every sync.
//
// An operation starts when it was submitted or when the previous one was due, whichever is later. Idle time therefore
// earns no credit, while a late wake-up does not delay the operations that were already queued.
class EmulatedDevice final : public Device {
 public:
  // A thread that wakes later than this, as in a paused process, loses the excess.
  static constexpr std::chrono::milliseconds kMaxCatchUp{50};

  // While `emulation_file` is missing or invalid, the last settings stay.
  explicit EmulatedDevice(std::filesystem::path emulation_file,
                          std::shared_ptr<TimeSource> time_source = std::make_shared<TimeSource>());

  std::size_t execute(const DiskOperation& operation, const std::stop_token& stop) override;
  std::size_t get_queue_depth() const override;
  std::uint64_t get_available_bytes(const std::filesystem::path& directory) override;

 private:
  // Reads the file again, unless the previous read was less than `max_age` ago.
  DiskEmulation reload_emulation(Clock::duration max_age = {});
  DiskEmulation apply_fault(const DiskOperation& operation, const std::stop_token& stop);
  // Returns the time at which `operation` is due.
  Clock::time_point reserve_head(const DiskOperation& operation, const DiskEmulation& emulation);
  // If the rate changes from `bytes_per_second` during a long operation, the rest of it has the new rate.
  void wait_until_due(Clock::time_point due_time, double bytes_per_second, const std::stop_token& stop);

  const std::filesystem::path emulation_file_;
  const std::shared_ptr<TimeSource> time_source_;
  RealDevice real_device_;
  std::atomic<bool> is_throttled_ = false;

  Mutex mutex_;
  DiskEmulation emulation_ GUARDED_BY(mutex_);
  // Contents of the file from which emulation_ was parsed.
  std::string emulation_text_ GUARDED_BY(mutex_);
  Clock::time_point reload_time_ GUARDED_BY(mutex_);
  std::string reload_error_ GUARDED_BY(mutex_);
  HeadPosition head_position_ GUARDED_BY(mutex_);
  Clock::time_point head_free_time_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::io
