#include "coordinator/jobs/record_scrub.h"

#include <algorithm>

#include "coordinator/jobs/sections.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/tally.h"
#include "storage/parity/misplaced_units.h"

namespace pipesort::coordinator {

TaskSpecs plan_tally_scans(const ManifestPointer& manifest, std::vector<pb::Section> sections,
                           const WorkerMap& workers) {
  if (sections.empty()) return {};
  const std::vector<std::string> readers = list_live_workers(workers);
  // No reader opens a partition with this mark.
  for (pb::Section& section : sections) section.mutable_content()->clear_is_corrupt();
  TaskSpecs specs;
  for (const auto& [worker, assigned_sections] :
       assign_sections(manifest, std::move(sections), workers, {readers.begin(), readers.end()})) {
    pb::DatasetTaskSpec& spec = get_or_add_spec(specs, worker, manifest->header());
    add_sections(spec, *spec.mutable_scan()->mutable_sections(), assigned_sections, workers);
  }
  return specs;
}

std::map<std::uint32_t, bool> compare_partition_tallies(const pb::Manifest& manifest, const TaskOutcomes& outcomes) {
  // By partition index.
  std::map<std::uint32_t, record::Tally> tallies;
  for (const auto& [worker, outcome] : outcomes) {
    std::map<std::uint32_t, std::uint32_t> partition_indexes;
    for (const pb::Section& section : outcome.spec.scan().sections())
      partition_indexes[section.index()] = section.partition_index();
    for (const pb::SectionResult& result : outcome.report.dataset_result().sections())
      tallies[partition_indexes.at(result.index())] += record::Tally::from_message(result.tally());
  }
  std::map<std::uint32_t, bool> results;
  for (const auto& [index, tally] : tallies) {
    const record::Tally expected = record::Tally::from_message(manifest.partitions(static_cast<int>(index)).tally());
    if (tally.record_count >= expected.record_count) results[index] = tally.checksum == expected.checksum;
  }
  return results;
}

TaskSpecs RecordScrub::plan_scans(const ManifestPointer& manifest, const WorkerMap& workers,
                                  bool includes_unmarked) const {
  const auto is_selected = [&](const pb::Partition& partition) {
    return includes_unmarked || partition.is_corrupt() || partition.has_wrong_parity();
  };
  if (manifest->header().key().empty() || std::ranges::none_of(manifest->partitions(), is_selected)) return {};
  std::vector<pb::Section> sections = list_sections(*manifest, workers);
  std::erase_if(sections, [&](const pb::Section& section) {
    return checked_partition_indexes_.contains(section.partition_index()) || !is_selected(section.content()) ||
           std::ranges::any_of(section.content().files(),
                               [&](const pb::DataFile& file) { return list_usable_replicas(workers, file).empty(); });
  });
  return plan_tally_scans(manifest, std::move(sections), workers);
}

bool RecordScrub::apply_scans(pb::Manifest& manifest, const TaskOutcomes& outcomes) {
  bool has_changed = false;
  for (const auto& [index, has_tally] : compare_partition_tallies(manifest, outcomes)) {
    pb::Partition& partition = *manifest.mutable_partitions(static_cast<int>(index));
    checked_partition_indexes_.insert(index);
    has_changed |= has_tally == partition.is_corrupt() || partition.has_wrong_parity();
    partition.set_is_corrupt(!has_tally);
    partition.clear_has_wrong_parity();
  }
  return has_changed;
}

void RecordScrub::mark_rebuilt_partitions(pb::Manifest& manifest,
                                          const std::vector<std::pair<std::string, std::uint64_t>>& new_replicas) {
  const std::set<std::uint64_t> unverified_ids = storage::list_unverified_file_ids(manifest);
  std::set<std::uint64_t> rebuilt_ids;
  for (const auto& [worker, file_id] : new_replicas) {
    if (unverified_ids.contains(file_id)) rebuilt_ids.insert(file_id);
  }
  for (int index = 0; index < manifest.partitions_size(); ++index) {
    if (std::ranges::none_of(manifest.partitions(index).files(),
                             [&](const pb::DataFile& file) { return rebuilt_ids.contains(file.id()); }))
      continue;
    manifest.mutable_partitions(index)->set_is_corrupt(true);
    checked_partition_indexes_.erase(index);
  }
}

std::string describe_corrupt_partitions(const pb::Manifest& manifest) {
  std::vector<int> indexes;
  for (int index = 0; index < manifest.partitions_size(); ++index) {
    if (manifest.partitions(index).is_corrupt()) indexes.push_back(index);
  }
  if (indexes.empty()) return {};
  return fmt::format(
      "dataset {} has corrupt records in partition_indexes=[{}], which only a new sort of its input can restore",
      manifest.header().name(), fmt::join(indexes, ", "));
}

}  // namespace pipesort::coordinator
