#pragma once

#include <string>
#include <vector>

#include "coordinator/health/cluster_view.h"
#include "proto/dataset_tasks.pb.h"
#include "storage/files/manifest_layout.h"

// The files of a manifest, and the replicas from which they can be read.
namespace pipesort::coordinator {

using storage::list_files;

// Returns the usable replicas of `file`, in the manifest's order.
std::vector<pb::Replica> list_usable_replicas(const WorkerMap& workers, const pb::DataFile& file);
// Returns those, or if there are none, the replicas that have bad blocks but are otherwise usable.
std::vector<pb::Replica> list_source_replicas(const WorkerMap& workers, const pb::DataFile& file);

// Returns for each of `files`, which must have a usable replica, the usable replicas with the one to read first. The
// choice balances the reads over the disks.
std::vector<std::vector<pb::Replica>> order_read_replicas(const WorkerMap& workers,
                                                          const std::vector<const pb::DataFile*>& files);

// Returns "file ID on WORKER, WORKER", with the path of an imported file.
std::string describe_file(const pb::DataFile& file);
// Returns the reason for which a holder could not read the imported `file`, with a separator, or else nothing.
std::string describe_import_failure(const WorkerMap& workers, const pb::DataFile& file);

// Adds the addresses of the holders of `file` to `spec`.
void add_holder_addresses(pb::DatasetTaskSpec& spec, const WorkerMap& workers, const pb::DataFile& file);

}  // namespace pipesort::coordinator
