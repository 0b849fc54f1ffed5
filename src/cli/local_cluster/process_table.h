#pragma once

#include <map>

#include "cli/local_cluster/cluster_layout.h"
#include "cli/local_cluster/process.h"

// DIR/cluster.json, which records the process last started in each slot.
namespace pipesort::cli {

using ProcessTable = std::map<ProcessSlot, ProcessId>;

// The table is empty if the file is missing, or was written before a reboot or in another directory and then copied.
// Throws InvalidInputError if it is malformed.
ProcessTable load_process_table(const ClusterLayout& layout);

std::string format_process_table(const ClusterLayout& layout, const ProcessTable& table);

void save_process_table(const ClusterLayout& layout, const ProcessTable& table);

// Ends coordinators, workers and etcd, in that order, so that no coordinator records the workers as lost.
void terminate_in_order(const ProcessTable& table);

}  // namespace pipesort::cli
