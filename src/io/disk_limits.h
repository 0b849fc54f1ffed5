#pragma once

namespace pipesort::io {

// The most disks that one worker may have.
inline constexpr int kMaxDiskCount = 256;

// A disk with slower seeks has a head.
inline constexpr double kRotationalSeekSeconds = 0.002;
// The ratio of the rates of its outer and inner tracks.
inline constexpr double kZoneRateFactor = 2;

}  // namespace pipesort::io
