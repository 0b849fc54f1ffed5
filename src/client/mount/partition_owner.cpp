#include "client/mount/partition_owner.h"

#include <algorithm>

#include "storage/files/manifest_layout.h"

namespace pipesort::client {

std::string choose_partition_owner(const pb::Manifest& manifest, int partition_index,
                                   const std::set<std::string>& workers) {
  std::string owner = storage::find_home_worker(manifest.partitions(partition_index));
  if (workers.contains(owner)) return owner;
  pb::Partition partition = manifest.partitions(partition_index);
  const auto is_removed = [&](const pb::Replica& replica) { return !workers.contains(replica.worker()); };
  for (pb::DataFile& file : *partition.mutable_files()) {
    auto& replicas = *file.mutable_replicas();
    replicas.erase(std::remove_if(replicas.begin(), replicas.end(), is_removed), replicas.end());
  }
  owner = storage::find_home_worker(partition);
  return workers.contains(owner) ? owner : *std::next(workers.begin(), partition_index % std::ssize(workers));
}

}  // namespace pipesort::client
