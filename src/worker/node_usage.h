#pragma once

#include "io/disk/disk_set.h"
#include "net/transport/transport.h"

namespace pipesort::worker {

// Returns the counters of this process since its start. Thread-safe.
pb::NodeUsage measure_usage(const io::DiskSet& disks, const net::Transport& transport);

// Returns the increase of the counters since `start`. The peak RSS is not a counter, and is kept.
pb::NodeUsage subtract_usage(pb::NodeUsage usage, const pb::NodeUsage& start);

}  // namespace pipesort::worker
