#include "coordinator/health/protection.h"

#include <algorithm>
#include <optional>

#include "util/numeric.h"

namespace pipesort::coordinator {

Protection::Protection(const storage::ParityIndex& index, const WorkerMap& workers, ReplicaFilter is_counted,
                       DomainField domain_field)
    : index_(index), workers_(workers), is_counted_(std::move(is_counted)), domain_field_(domain_field) {
  struct Source {
    const std::string* domain = nullptr;
    const pb::DamagedFile* damage = nullptr;
  };
  std::unordered_map<std::uint64_t, Source> sources;
  const auto find_source = [&](std::uint64_t file_id) {
    const auto [entry, is_new] = sources.try_emplace(file_id);
    Source& source = entry->second;
    const pb::DataFile* file = is_new ? index.find_file(file_id) : nullptr;
    for (int rank = 0; file != nullptr && rank < file->replicas_size() && source.domain == nullptr; ++rank) {
      const pb::Replica& replica = file->replicas(rank);
      source.damage = find_counted_damage(file_id, replica);
      if (is_counted_(file_id, replica) || source.damage != nullptr) {
        source.domain = &(workers.at(replica.worker()).*domain_field);
      }
    }
    return source;
  };
  parity_tolerances_ = index.get_file_tolerances([&](std::uint64_t file_id) { return find_source(file_id).domain; },
                                                 [&](std::uint64_t file_id) { return find_source(file_id).damage; });
}

Protection::Protection(const storage::ParityIndex& index, const WorkerMap& workers)
    : Protection(index, workers, std::bind_front(is_replica_usable, std::cref(workers))) {}

int Protection::get_parity_tolerance(std::uint64_t file_id) const {
  const auto entry = parity_tolerances_.find(file_id);
  return entry == parity_tolerances_.end() ? -1 : entry->second;
}

const pb::DamagedFile* Protection::find_counted_damage(std::uint64_t file_id, const pb::Replica& replica) const {
  // No file has this ID, so the filter checks only the worker and the disk.
  constexpr std::uint64_t kNoFileId = 0;
  const pb::DamagedFile* damage = find_replica_damage(workers_, file_id, replica);
  return damage != nullptr && is_counted_(kNoFileId, replica) ? damage : nullptr;
}

int Protection::get_replica_tolerance(const pb::DataFile& file) const {
  const auto count_domains = [&](std::uint64_t start, std::uint64_t end) {
    std::set<std::string_view> domains;
    for (const pb::Replica& replica : file.replicas()) {
      const pb::DamagedFile* damage = find_counted_damage(file.id(), replica);
      if (damage != nullptr ? !storage::is_range_damaged(*damage, start, end) : is_counted_(file.id(), replica)) {
        domains.insert(workers_.at(replica.worker()).*domain_field_);
      }
    }
    return static_cast<int>(domains.size());
  };
  int domain_count = count_domains(0, 0);
  for (const pb::Replica& replica : file.replicas()) {
    const pb::DamagedFile* damage = find_counted_damage(file.id(), replica);
    if (damage == nullptr) continue;
    for (const pb::ByteRange& range : damage->ranges()) {
      // A reader takes each record from one replica.
      const std::uint64_t margin = subtract_saturating(index_.get_manifest().header().record_size(), 1);
      const std::uint64_t end = std::max(range.end(), range.end() + margin);
      domain_count = std::min(domain_count, count_domains(subtract_saturating(range.start(), margin), end));
    }
  }
  return domain_count - 1;
}

int Protection::get_file_tolerance(const pb::DataFile& file) const {
  return std::max(get_replica_tolerance(file), get_parity_tolerance(file.id()));
}

int Protection::get_dataset_tolerance() const {
  std::optional<int> tolerance;
  for (const pb::Partition& partition : index_.get_manifest().partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      if (file.record_count() > 0) tolerance = std::min(tolerance.value_or(INT32_MAX), get_file_tolerance(file));
    }
  }
  return tolerance.value_or(get_requested_tolerance(index_.get_manifest().header()));
}

int get_staying_tolerance(const storage::ParityIndex& index, const WorkerMap& workers,
                          Protection::DomainField domain_field) {
  const auto is_staying = [&](std::uint64_t file_id, const pb::Replica& replica) {
    return is_replica_usable(workers, file_id, replica) && !workers.at(replica.worker()).is_draining;
  };
  return Protection(index, workers, is_staying, domain_field).get_dataset_tolerance();
}

int get_requested_tolerance(const pb::DatasetHeader& header) {
  return static_cast<int>(std::max(header.parity_count() + 1, header.replica_count())) - 1;
}

int get_reachable_tolerance(const pb::DatasetHeader& header, const WorkerMap& workers) {
  return static_cast<int>(std::min(header.parity_count() + 1, std::max(1U, count_writable_failure_domains(workers)))) -
         1;
}

}  // namespace pipesort::coordinator
