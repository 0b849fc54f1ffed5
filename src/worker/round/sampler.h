#pragma once

#include <span>
#include "worker/round/round.h"

namespace pipesort::worker {

// Samples the files that this member owns, as often as the coordinator asks, and returns once it has issued the ranges.
// A round of merge groups reports `disk_read_bytes` as what its disks have to read. Throws BadReplicaError,
// InvalidRecordError and CancelledError.
void sample_until_ranges_arrive(Round& round, const std::stop_token& stop,
                                std::span<const double> disk_read_bytes = {});

}  // namespace pipesort::worker
