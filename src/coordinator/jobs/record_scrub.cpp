#include "coordinator/jobs/record_scrub.h"

#include <algorithm>

#include "coordinator/jobs/sections.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/tally.h"

namespace pipesort::coordinator {

TaskSpecs RecordScrub::plan_scans(const ManifestPointer& manifest, const WorkerMap& workers) const {
  if (manifest->header().key().empty()) return {};
  std::vector<pb::Section> sections = list_sections(*manifest, workers);
  std::erase_if(sections, [&](const pb::Section& section) {
    return checked_partition_indexes_.contains(section.partition_index()) ||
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
