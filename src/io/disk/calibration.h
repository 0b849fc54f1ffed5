#pragma once

#include <vector>

#include "io/disk/disk_set.h"
#include "util/concurrency/memory_arena.h"

namespace pipesort::io {

enum class CalibrationMode : std::uint8_t {
  // All disks at once, in about 0.3 s. For a worker that starts without a measurement.
  kQuick,
  // Each disk alone and then all at once, in about 1.5 s per disk plus 1.5 s.
  kFull,
};

// Rates by disk index. They are zero for a disk that has failed or is full.
struct DiskCalibration {
  // Empty in quick mode.
  std::vector<pb::DiskRates> alone;
  // With all disks busy, as in a sort. Lower than `alone` if disks share a controller or a device.
  std::vector<pb::DiskRates> together;
};

// Measures sequential read and write rates and the seek time with a scratch file. Takes at most 4 MiB from `arena`. The
// disk should be idle. Returns zeros after an IoError. Throws CancelledError.
pb::DiskRates measure_disk(Disk& disk, MemoryArena& arena, CalibrationMode mode, const std::stop_token& stop = {});

// Calls measure_disk() for each disk, and passes `together` to its set_rates().
DiskCalibration calibrate_disks(DiskSet& disks, MemoryArena& arena, CalibrationMode mode,
                                const std::stop_token& stop = {});

}  // namespace pipesort::io
