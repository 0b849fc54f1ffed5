#include "coordinator/core/protection.h"

#include <algorithm>
#include <optional>

namespace pipesort::coordinator {

Protection::Protection(const storage::ParityIndex& index, const WorkerMap& workers, ReplicaFilter is_counted)
    : index_(index), workers_(workers), is_counted_(std::move(is_counted)) {
  std::unordered_map<std::uint64_t, const std::string*> domains;
  parity_tolerances_ = index.get_file_tolerances([&](std::uint64_t file_id) {
    const auto [entry, is_new] = domains.try_emplace(file_id, nullptr);
    const pb::DataFile* file = is_new ? index.find_file(file_id) : nullptr;
    for (int rank = 0; file != nullptr && rank < file->replicas_size() && entry->second == nullptr; ++rank) {
      const pb::Replica& replica = file->replicas(rank);
      if (is_counted_(file_id, replica)) entry->second = &workers.at(replica.worker()).failure_domain;
    }
    return entry->second;
  });
}

Protection::Protection(const storage::ParityIndex& index, const WorkerMap& workers)
    : Protection(index, workers, std::bind_front(is_replica_usable, std::cref(workers))) {}

int Protection::get_parity_tolerance(std::uint64_t file_id) const {
  const auto entry = parity_tolerances_.find(file_id);
  return entry == parity_tolerances_.end() ? -1 : entry->second;
}

int Protection::get_file_tolerance(const pb::DataFile& file) const {
  std::set<std::string_view> domains;
  for (const pb::Replica& replica : file.replicas()) {
    if (is_counted_(file.id(), replica)) domains.insert(workers_.at(replica.worker()).failure_domain);
  }
  return std::max(static_cast<int>(domains.size()) - 1, get_parity_tolerance(file.id()));
}

int Protection::get_dataset_tolerance() const {
  std::optional<int> tolerance;
  for (const pb::Partition& partition : index_.get_manifest().partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      if (file.record_count() > 0) tolerance = std::min(tolerance.value_or(INT32_MAX), get_file_tolerance(file));
    }
  }
  const pb::DatasetHeader& header = index_.get_manifest().header();
  return tolerance.value_or(std::max(header.parity_count() + 1, header.replica_count()) - 1);
}

int get_reachable_tolerance(const pb::DatasetHeader& header, const WorkerMap& workers) {
  return static_cast<int>(std::min(header.parity_count() + 1, std::max(1U, count_writable_failure_domains(workers)))) -
         1;
}

}  // namespace pipesort::coordinator
