#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace pipesort::io {

enum class DiskFault : std::uint8_t {
  kNone,
  // Reads, writes and syncs fail with EIO.
  kIoError,
  // Writes fail with ENOSPC.
  kNoSpace,
  // Requests block until the fault is cleared.
  kHang,
  // Writes fail with EIO.
  kWriteError,
};

// The contents of an emulation file, which a running disk rereads when it changes. All keys are optional:
//
//   bytes_per_second = 20000000  # 0: unlimited
//   seek_seconds = 0.008
//   fault = "none"               # or "io_error", "no_space", "hang", "write_error"
//   unreadable_file = "part-3"   # reads of files with this name fail with EIO
//   unreadable_offset = 4096     # only those that include this byte
struct DiskEmulation {
  double bytes_per_second = 0;
  double seek_seconds = 0;
  DiskFault fault = DiskFault::kNone;
  std::string unreadable_file;
  std::optional<std::uint64_t> unreadable_offset;

  bool operator==(const DiskEmulation&) const = default;
};

// Throws InvalidInputError if the file is missing or malformed, or has an unknown key or a value out of range.
DiskEmulation read_disk_emulation(const std::filesystem::path& path);

// Like read_disk_emulation(), for the contents `text` of the file at `path`.
DiskEmulation parse_disk_emulation(std::string_view text, const std::filesystem::path& path);

// Replaces the file atomically.
void write_disk_emulation(const std::filesystem::path& path, const DiskEmulation& emulation);

}  // namespace pipesort::io
