#pragma once

#include "worker/round/round.h"

namespace pipesort::worker {

// Samples the files that this member owns, as often as the coordinator asks, and returns once it has issued the ranges.
// Throws BadReplicaError, InvalidRecordError and CancelledError.
void sample_until_ranges_arrive(Round& round, const std::stop_token& stop);

}  // namespace pipesort::worker
