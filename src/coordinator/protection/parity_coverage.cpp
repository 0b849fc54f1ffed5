#include "coordinator/protection/parity_coverage.h"

#include <unordered_map>

#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/job_support.h"
#include "storage/files/manifest_layout.h"
#include "storage/parity/index.h"
#include "util/numeric.h"

namespace pipesort::coordinator {

template <typename Self, typename Function>
void ParityCoverage::visit_units(Self& self, const pb::ParityGroup& group, Function visit) {
  for (const pb::ParityColumn& column : group.columns()) {
    // By file number.
    std::vector entries{self.is_covered_.end()};
    for (const std::uint64_t file_id : column.file_ids()) entries.push_back(self.is_covered_.find(file_id));
    for (int row_index = 0; row_index < column.file_numbers_size(); ++row_index) {
      const auto entry = entries.at(column.file_numbers(row_index));
      if (entry != self.is_covered_.end()) visit(entry->second, column.unit_indexes(row_index));
    }
  }
}

ParityCoverage::ParityCoverage(const pb::Manifest& manifest, const WorkerMap& workers, int required_tolerance,
                               bool covers_racks, DrainPolicy policy) {
  std::unordered_map<std::uint64_t, const std::string*> domains;
  std::unordered_map<std::uint64_t, const std::string*> racks;
  const auto add_domain = [&](const pb::DataFile& file, bool accepts_draining) {
    for (const pb::Replica& replica : file.replicas()) {
      if (!is_replica_usable(workers, file.id(), replica)) continue;
      const WorkerInfo& worker = workers.at(replica.worker());
      if (!accepts_draining && worker.is_draining) continue;
      domains.emplace(file.id(), &worker.failure_domain);
      racks.emplace(file.id(), &worker.rack);
    }
  };
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      add_domain(file, /*accepts_draining=*/true);
      is_covered_[file.id()].resize(storage::count_parity_units(file, manifest.header()));
    }
  }
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    for (const pb::DataFile& file : group.files()) add_domain(file, policy == DrainPolicy::kKeep);
    const int tolerance = storage::get_group_tolerance(group, [&](std::uint64_t file_id) { return domains[file_id]; });
    const auto find_rack = [&](std::uint64_t file_id) { return racks[file_id]; };
    is_sufficient_.push_back(tolerance >= required_tolerance &&
                             (!covers_racks || storage::get_group_tolerance(group, find_rack) > 0));
    if (!is_sufficient_.back()) continue;
    visit_units(*this, group, [](std::vector<bool>& is_covered, std::uint32_t index) { is_covered.at(index) = true; });
  }
}

std::vector<std::uint32_t> ParityCoverage::list_uncovered_units(std::uint64_t file_id) const {
  const std::vector<bool>& is_covered = is_covered_.at(file_id);
  std::vector<std::uint32_t> unit_indexes;
  for (std::uint32_t index = 0; index < is_covered.size(); ++index) {
    if (!is_covered[index]) unit_indexes.push_back(index);
  }
  return unit_indexes;
}

int ParityCoverage::remove_replaced_groups(pb::Manifest& manifest) const {
  google::protobuf::RepeatedPtrField<pb::ParityGroup> groups;
  groups.Swap(manifest.mutable_parity_groups());
  for (int group_index = 0; group_index < groups.size(); ++group_index) {
    const auto has_listed_file = [this](const pb::ParityColumn& column) {
      return std::ranges::any_of(column.file_ids(), [this](std::uint64_t id) { return is_covered_.contains(id); });
    };
    bool is_needed = is_sufficient_[group_index] && std::ranges::any_of(groups[group_index].columns(), has_listed_file);
    if (!is_sufficient_[group_index]) {
      visit_units(*this, groups[group_index], [&](const std::vector<bool>& is_covered, std::uint32_t index) {
        is_needed |= !is_covered.at(index);
      });
    }
    if (is_needed) *manifest.add_parity_groups() = std::move(groups[group_index]);
  }
  return groups.size() - manifest.parity_groups_size();
}

PendingUnits list_pending_units(const pb::Manifest& manifest, const ParityCoverage& coverage,
                                const WorkerMap& workers) {
  const pb::DatasetHeader& header = manifest.header();
  const std::uint64_t unit_size = storage::get_parity_unit_size(header);
  PendingUnits pending;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      const std::vector<std::uint32_t> unit_indexes = coverage.list_uncovered_units(file.id());
      const std::vector<pb::Replica> replicas = list_usable_replicas(workers, file);
      if (unit_indexes.empty() || replicas.empty()) continue;
      const std::string& worker = replicas.front().worker();
      auto& entry = *get_or_add_spec(pending.specs, worker, header).mutable_send_parity()->add_files();
      *entry.mutable_file() = file;
      entry.mutable_file()->mutable_replicas()->Assign(replicas.begin(), replicas.begin() + 1);
      entry.mutable_unit_indexes()->Add(unit_indexes.begin(), unit_indexes.end());
      ++pending.file_counts[{worker, replicas.front().disk_index()}];
      // A short unit takes as much parity as a whole one.
      pending.bytes_by_worker[worker] += static_cast<double>(unit_indexes.size() * unit_size);
      pending.byte_count +=
          std::min(unit_indexes.size() * unit_size, storage::get_stored_size(file, header.record_size()));
    }
  }
  return pending;
}

}  // namespace pipesort::coordinator
