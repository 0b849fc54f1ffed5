#pragma once

#include <cstdint>

#include "proto/common.pb.h"
#include "util/numeric.h"

// File systems serialize the writes to one file, so a fast disk needs several files that are written at once.
namespace pipesort::storage {

// A further file is not worth less than this.
inline constexpr std::uint64_t kMinStreamFileBytes = 128 * kMiB;

// Returns the files to write at once on one disk, while `disk_count` disks share the worker's threads. A hard disk gets
// one, because further ones would cost seeks.
std::size_t count_write_streams(const pb::NodeHardware& hardware, std::uint32_t disk_index, std::size_t disk_count);

}  // namespace pipesort::storage
