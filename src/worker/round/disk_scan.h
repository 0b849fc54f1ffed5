#pragma once

#include <array>
#include <optional>
#include <vector>

#include "io/disk/disk_set.h"
#include "proto/sort_round.pb.h"
#include "util/concurrency/mutex.h"
#include "util/slowness.h"

// The rate of a disk by which the coordinator divides a round's work. A pause of the worker's process looks like a slow
// disk, and no later check returns work to a member whose rate was too low, so single requests must not decide it.
namespace pipesort::worker {

struct DiskRateEvidence {
  // As from io::Disk.
  double estimate = 0;
  std::array<double, 2> recent_rates{};
  // From MeanDiskRates.
  std::optional<double> mean_rate;
};

// The rates of a worker's disks without seeks, as moving means over the rounds of one job. Thread-safe.
class MeanDiskRates {
 public:
  // Call it several times per second during each round.
  void add_usage(const io::DiskSet& disks);
  // Returns nothing until the disk has been busy for long enough.
  std::optional<double> find_rate(std::size_t disk_index) const;

 private:
  struct DiskMean {
    pb::DiskUsage usage;
    RateMeter meter;
    double transfer_seconds = 0;
    double seek_seconds = 0;
  };

  mutable Mutex mutex_;
  std::vector<DiskMean> means_ GUARDED_BY(mutex_);
};

// `bytes` is what the round reads from the disk.
pb::DiskScan describe_disk_scan(const DiskRateEvidence& evidence, double bytes);

}  // namespace pipesort::worker
