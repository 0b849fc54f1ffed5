#pragma once

namespace pipesort::io {

// The most disks that one worker may have.
inline constexpr int kMaxDiskCount = 256;

}  // namespace pipesort::io
