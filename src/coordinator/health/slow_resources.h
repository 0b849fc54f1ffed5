#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/health/cluster_view.h"

namespace pipesort::coordinator {

// A slow disk, link, uplink or processor, as the status of a job names it.
struct SlowResource {
  std::string name;
  std::string description;
  double bytes_per_second = 0;
  // Its rate divided by that of the median disk, or by the needed one.
  double relative_rate = 0;
  bool is_busy = true;
  // See get_evidence_weight().
  double evidence_weight = 1;
  // It needs no more evidence.
  bool is_confirmed = false;
};

// The rate of one disk while it is busy. Not thread-safe.
class DiskRateMeter {
 public:
  // `status` is that at the end of the interval.
  void add_interval(const pb::DiskUsage& start, const pb::DiskUsage& end, const pb::DiskStatus& status,
                    const pb::DiskRates& calibration);
  // Returns nothing until the disk has been busy for long enough.
  std::optional<double> get_rate() const;

 private:
  std::optional<RateMeter> meter_;
  double max_rate_ = 0;
};

struct WorkerDisks {
  struct Disk {
    std::optional<double> bytes_per_second;
    double busy_fraction = 0;
  };

  const WorkerInfo* worker = nullptr;
  // By disk index.
  std::vector<Disk> disks;
};

SlowResource describe_slow_worker(const std::string& worker, const pb::Slowness& slowness);

// Slowest first. Takes time proportional to the number of disks.
std::vector<SlowResource> find_slow_resources(std::span<const WorkerDisks> workers);

}  // namespace pipesort::coordinator
