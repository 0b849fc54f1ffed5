#include "coordinator/jobs/record_scrub.h"

#include <algorithm>

#include "coordinator/jobs/sections.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/tally.h"

namespace pipesort::coordinator {

TaskSpecs RecordScrub::plan_scans(const ManifestPointer& manifest, const WorkerMap& workers,
                                  bool includes_unmarked) const {
  if (manifest->header().key().empty() ||
      (!includes_unmarked && std::ranges::none_of(manifest->partitions(), &pb::Partition::is_corrupt)))
    return {};
  std::vector<pb::Section> sections = list_sections(*manifest, workers);
  std::erase_if(sections, [&](const pb::Section& section) {
    return checked_partition_indexes_.contains(section.partition_index()) ||
           !(includes_unmarked || section.content().is_corrupt()) ||
           std::ranges::any_of(section.content().files(),
                               [&](const pb::DataFile& file) { return list_usable_replicas(workers, file).empty(); });
  });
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

bool RecordScrub::apply_scans(pb::Manifest& manifest, const TaskOutcomes& outcomes) {
  // By partition index.
  std::map<std::uint32_t, record::Tally> tallies;
  for (const auto& [worker, outcome] : outcomes) {
    std::map<std::uint32_t, std::uint32_t> partition_indexes;
    for (const pb::Section& section : outcome.spec.scan().sections())
      partition_indexes[section.index()] = section.partition_index();
    for (const pb::SectionResult& result : outcome.report.dataset_result().sections())
      tallies[partition_indexes.at(result.index())] += record::Tally::from_message(result.tally());
  }
  bool has_changed = false;
  for (const auto& [index, tally] : tallies) {
    pb::Partition& partition = *manifest.mutable_partitions(static_cast<int>(index));
    const record::Tally expected = record::Tally::from_message(partition.tally());
    if (tally.record_count < expected.record_count) continue;
    checked_partition_indexes_.insert(index);
    const bool is_corrupt = tally.checksum != expected.checksum;
    has_changed |= is_corrupt != partition.is_corrupt();
    partition.set_is_corrupt(is_corrupt);
  }
  return has_changed;
}

void RecordScrub::mark_rebuilt_partitions(pb::Manifest& manifest,
                                          const std::vector<std::pair<std::string, std::uint64_t>>& new_replicas) {
  std::set<std::uint64_t> unverified_ids;
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    if (!group.is_unverified()) continue;
    for (const pb::ParityColumn& column : group.columns())
      unverified_ids.insert(column.file_ids().begin(), column.file_ids().end());
  }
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
