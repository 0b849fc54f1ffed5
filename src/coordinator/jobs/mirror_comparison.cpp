#include "coordinator/jobs/mirror_comparison.h"

#include <algorithm>

#include "coordinator/tasks/file_replicas.h"
#include "record/tally.h"

namespace pipesort::coordinator {
namespace {

const pb::ImportedFile& get_mirror(const pb::DataFile& file, const std::string& worker) {
  return std::ranges::find(file.replicas(), worker, &pb::Replica::worker)->imported();
}

}  // namespace

TaskSpecs plan_mirror_scans(const pb::Manifest& manifest) {
  const std::vector<const pb::DataFile*> files = list_files(manifest);
  TaskSpecs specs;
  for (std::uint32_t index = 0; index < files.size(); ++index) {
    if (files[index]->replicas_size() < 2) continue;
    for (const pb::Replica& replica : files[index]->replicas()) {
      pb::ScanTask& task = *get_or_add_spec(specs, replica.worker(), manifest.header()).mutable_scan();
      task.set_hashes_order(true);
      pb::Section& section = *task.add_sections();
      section.set_index(index);
      pb::DataFile& file = *section.mutable_content()->add_files();
      file.set_id(files[index]->id());
      file.set_record_count(files[index]->record_count());
      section.set_record_count(file.record_count());
      *file.add_replicas() = replica;
    }
  }
  return specs;
}

void compare_mirrors(const pb::Manifest& manifest, const TaskOutcomes& scans) {
  const std::vector<const pb::DataFile*> files = list_files(manifest);
  // By file index: the first holder, and what it has read.
  std::map<std::uint32_t, std::pair<std::string, record::Tally>> references;
  for (const auto& [worker, scan] : scans) {
    for (const pb::SectionResult& result : scan.report.dataset_result().sections()) {
      const record::Tally tally = record::Tally::from_message(result.tally());
      const auto& [first_worker, first_tally] = references.try_emplace(result.index(), worker, tally).first->second;
      if (tally == first_tally) continue;
      const pb::DataFile& file = *files.at(result.index());
      const pb::ImportedFile& mirror = get_mirror(file, worker);
      throw InvalidInputError(
          "mode=mirrored, but worker {} path {} and worker {} path {} differ in the record_count={} records at "
          "offset={}",
          first_worker, get_mirror(file, first_worker).path(), worker, mirror.path(), file.record_count(),
          mirror.offset());
    }
  }
}

}  // namespace pipesort::coordinator
