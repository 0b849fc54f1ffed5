#include "client/mount/partition_owner.h"

#include <algorithm>
#include <utility>

#include "storage/files/manifest_layout.h"

namespace pipesort::client {
namespace {

// A repair that lacks the space or the failure domains for new parity keeps the original listed ahead of its copy.
void move_repair_copy_to_front(const pb::DatasetHeader& header, pb::DataFile& file) {
  auto& replicas = *file.mutable_replicas();
  if (header.parity_count() == 0 || std::cmp_less_equal(replicas.size(), std::max(1U, header.replica_count()))) return;
  if (!replicas.rbegin()->has_imported()) replicas.SwapElements(0, replicas.size() - 1);
}

}  // namespace

std::string choose_partition_owner(const pb::Manifest& manifest, int partition_index,
                                   const std::set<std::string>& workers) {
  pb::Partition partition = manifest.partitions(partition_index);
  for (pb::DataFile& file : *partition.mutable_files()) move_repair_copy_to_front(manifest.header(), file);
  std::string owner = storage::find_home_worker(partition);
  if (workers.contains(owner)) return owner;
  const auto is_removed = [&](const pb::Replica& replica) { return !workers.contains(replica.worker()); };
  for (pb::DataFile& file : *partition.mutable_files()) {
    auto& replicas = *file.mutable_replicas();
    replicas.erase(std::remove_if(replicas.begin(), replicas.end(), is_removed), replicas.end());
  }
  owner = storage::find_home_worker(partition);
  return workers.contains(owner) ? owner : *std::next(workers.begin(), partition_index % std::ssize(workers));
}

}  // namespace pipesort::client
