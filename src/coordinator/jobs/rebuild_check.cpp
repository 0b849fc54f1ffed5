#include "coordinator/jobs/rebuild_check.h"

#include <algorithm>
#include <utility>

#include "coordinator/health/protection.h"
#include "coordinator/jobs/record_scrub.h"
#include "coordinator/jobs/sections.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/retry_budget.h"
#include "storage/parity/misplaced_units.h"

namespace pipesort::coordinator {

TaskSpecs RebuildCheck::plan_scan(const ManifestPointer& manifest, const WorkerMap& workers) {
  const std::set<std::uint64_t> unproven_ids = list_unproven_files(*manifest, workers);
  if (unproven_ids.empty()) return {};
  const storage::ParityIndex index(manifest);
  const Protection protection(index, workers);
  const auto is_unreadable = [&](const pb::DataFile& file) { return protection.get_file_tolerance(file) < 0; };
  for (partition_index_ = 0; partition_index_ < manifest->partitions_size(); ++partition_index_) {
    const auto& files = manifest->partitions(partition_index_).files();
    lost_file_ids_.clear();
    for (const pb::DataFile& file : files) {
      if (unproven_ids.contains(file.id())) lost_file_ids_.insert(file.id());
    }
    if (lost_file_ids_.empty() || failure_counts_[partition_index_] == kMaxAttemptCount ||
        std::ranges::any_of(files, is_unreadable)) {
      continue;
    }
    std::vector<pb::Section> sections = list_sections(*manifest, workers);
    std::erase_if(sections, [&](const pb::Section& section) {
      return std::cmp_not_equal(section.partition_index(), partition_index_);
    });
    return plan_tally_scans(manifest, std::move(sections), workers);
  }
  return {};
}

bool RebuildCheck::apply_scan(pb::Manifest& manifest, const TaskOutcomes& outcomes) {
  const std::map<std::uint32_t, bool> results = compare_partition_tallies(manifest, outcomes);
  if (results.empty() && ++failure_counts_[partition_index_] < kMaxAttemptCount) return false;
  const bool is_wrong = results.empty() || !results.begin()->second;
  if (is_wrong) {
    failure_counts_[partition_index_] = kMaxAttemptCount;
  } else {
    proven_file_ids_.merge(lost_file_ids_);
  }
  pb::Partition& partition = *manifest.mutable_partitions(partition_index_);
  const bool has_changed = partition.has_wrong_parity() != is_wrong;
  partition.set_has_wrong_parity(is_wrong);
  return has_changed;
}

std::set<std::uint64_t> RebuildCheck::list_unproven_files(const pb::Manifest& manifest,
                                                          const WorkerMap& workers) const {
  const std::set<std::uint64_t> unverified_ids = storage::list_unverified_file_ids(manifest);
  std::set<std::uint64_t> file_ids;
  for (const pb::DataFile* file : list_files(manifest)) {
    if (unverified_ids.contains(file->id()) && !proven_file_ids_.contains(file->id()) &&
        list_usable_replicas(workers, *file).empty()) {
      file_ids.insert(file->id());
    }
  }
  return file_ids;
}

std::string describe_wrong_parity(const pb::Manifest& manifest) {
  const auto partition = std::ranges::find_if(manifest.partitions(), &pb::Partition::has_wrong_parity);
  if (partition == manifest.partitions().end()) return {};
  return fmt::format(
      "dataset {} has parity of an earlier release that does not give the lost files of partition_index={}: bring "
      "back their worker or disk, or sort the input again",
      manifest.header().name(), partition - manifest.partitions().begin());
}

}  // namespace pipesort::coordinator
