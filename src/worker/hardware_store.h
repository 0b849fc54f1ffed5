#pragma once

#include <stop_token>

#include "io/disk/disk_set.h"
#include "util/concurrency/memory_arena.h"
#include "util/concurrency/mutex.h"
#include "worker/worker_config.h"

namespace pipesort::worker {

// The measured hardware of this worker. Each disk keeps its part in DISK/calibration.json. Thread-safe.
class HardwareStore {
 public:
  // Loads the stored calibration. If a usable disk has none, it measures all disks quickly. That
  // measurement is not stored, because it is taken while the machine may be busy starting. Throws CancelledError.
  HardwareStore(const WorkerConfig& config, io::DiskSet& disks, MemoryArena& arena, const std::stop_token& stop);

  pb::NodeHardware get_hardware() const;

  // Adopts and stores the disk and link rates of `measured`. Throws IoError.
  void store_hardware(const pb::NodeHardware& measured);

  // Adopts the link and uplink rates of `measured` until the process ends.
  void set_network_rates(const pb::NodeHardware& measured);

  // Gives rates to a disk that was not usable at the start: its stored ones, or else those of another disk.
  void add_disk(std::size_t disk_index);

 private:
  bool load_calibration();

  io::DiskSet& disks_;
  mutable Mutex mutex_;
  pb::NodeHardware hardware_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::worker
