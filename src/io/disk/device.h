#pragma once

#include <filesystem>

#include "io/disk/disk_request.h"
#include "util/clock.h"
#include "util/numeric.h"

namespace pipesort::io {

inline constexpr std::uint64_t kMaxReadOverlapBytes = 16 * kKiB;

// Where a disk's head is after a request. The default value is a position that no request continues.
struct HeadPosition {
  std::uint64_t file_id = 0;
  std::uint64_t offset = 0;

  bool operator==(const HeadPosition&) const = default;
};

// An entry of a disk's queue: a transfer, or a sync of request.file.
struct DiskOperation {
  DiskRequest request;
  bool is_sync = false;
  SyncSite sync_site;
  // Sum of the sizes of request.spans.
  std::size_t size = 0;
  Clock::time_point submit_time;
  DiskCallback callback;
  // It is a piece of a longer request, but not the first, or not the last.
  bool has_previous_piece = false;
  bool has_next_piece = false;
  // Of that request.
  std::size_t piece_count = 1;

  bool is_redundant() const { return request.stall_policy != StallPolicy::kWait; }
  HeadPosition get_end() const {
    return is_sync ? HeadPosition{} : HeadPosition{request.file->get_id(), request.offset + size};
  }
  // Reads of unaligned records are extended to whole blocks, so they repeat the last block, which the drive has cached.
  bool continues(const HeadPosition& position) const {
    if (is_sync || request.file->get_id() != position.file_id || request.offset > position.offset) return false;
    const std::uint64_t overlap = position.offset - request.offset;
    return overlap == 0 ||
           (request.direction == IoDirection::kRead && overlap <= kMaxReadOverlapBytes && overlap < size);
  }
};

using OperationPredicate = std::function<bool(const DiskOperation&)>;

// What lies below a disk's scheduler. Implementations are thread-safe.
class Device {
 public:
  virtual ~Device() = default;

  // Blocks until `operation` is done, and returns the number of bytes transferred. Throws as File does. `stop` is
  // requested when the result is no longer needed.
  virtual std::size_t execute(const DiskOperation& operation, const std::stop_token& stop) = 0;

  // Returns how many operations the device can usefully execute at once. Does not block.
  virtual std::size_t get_queue_depth() const = 0;

  // Returns whether the kernel reports the block device with `file_system_id` as rotational. Many virtual disks are
  // reported so, although they are flash.
  virtual bool is_reported_rotational(std::uint64_t /*file_system_id*/) const { return false; }

  // Returns the free space of the file system of `directory`, or zero if it cannot be accessed.
  virtual std::uint64_t get_available_bytes(const std::filesystem::path& directory) = 0;
};

// Passes operations to the kernel.
class RealDevice final : public Device {
 public:
  std::size_t execute(const DiskOperation& operation, const std::stop_token& stop) override;
  std::size_t get_queue_depth() const override;
  bool is_reported_rotational(std::uint64_t file_system_id) const override;
  std::uint64_t get_available_bytes(const std::filesystem::path& directory) override;
};

}  // namespace pipesort::io
