#pragma once

namespace pipesort::io {

// The most disks that one worker may have.
inline constexpr int kMaxDiskCount = 256;

// Two measurements of healthy, equal hard disks differ by up to this factor: 2 between the outer and the inner tracks,
// and some noise.
inline constexpr double kZoneRateFactor = 2.3;

}  // namespace pipesort::io
