#pragma once

#include <array>
#include <optional>

#include "io/disk/disk.h"
#include "proto/sort_round.pb.h"

// The rate of a disk by which the coordinator divides a round's work. A pause of the worker's process looks like a slow
// disk, and no later check returns work to a member whose rate was too low, so single requests must not decide it.
namespace pipesort::worker {

struct DiskRateEvidence {
  // As from io::Disk.
  double estimate = 0;
  std::array<double, 2> recent_rates{};
  // Over the job's earlier rounds, if the disk has been busy for long enough.
  std::optional<double> mean_rate;
};

// `job_start` is the disk's usage at the start of the job, or null.
DiskRateEvidence collect_rate_evidence(const io::Disk& disk, const pb::DiskUsage* job_start);

// `bytes` is what the round reads from the disk.
pb::DiskScan describe_disk_scan(const DiskRateEvidence& evidence, double bytes);

}  // namespace pipesort::worker
