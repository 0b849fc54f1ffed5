#include "coordinator/jobs/mirror_comparison.h"

#include <algorithm>

#include "record/tally.h"

namespace pipesort::coordinator {
namespace {

const std::string& get_mirror_path(const ImportSource& source, const std::string& worker) {
  return std::ranges::find(source.holders, worker, &pb::Replica::worker)->imported().path();
}

}  // namespace

TaskSpecs plan_mirror_scans(const pb::DatasetHeader& header, const std::vector<ImportSource>& sources,
                            const std::function<std::uint64_t()>& generate_id) {
  TaskSpecs specs;
  for (std::uint32_t index = 0; index < sources.size(); ++index) {
    if (sources[index].holders.size() < 2 || sources[index].record_count == 0) continue;
    for (const pb::Replica& holder : sources[index].holders) {
      pb::ScanTask& task = *get_or_add_spec(specs, holder.worker(), header).mutable_scan();
      task.set_hashes_order(true);
      pb::Section& section = *task.add_sections();
      section.set_index(index);
      pb::DataFile& file = *section.mutable_content()->add_files();
      file.set_id(generate_id());
      file.set_record_count(sources[index].record_count);
      section.set_record_count(file.record_count());
      *file.add_replicas() = holder;
    }
  }
  return specs;
}

void compare_mirrors(const std::vector<ImportSource>& sources, const TaskOutcomes& scans) {
  // By file index: the first holder, and what it has read.
  std::map<std::uint32_t, std::pair<std::string, record::Tally>> references;
  const auto add_tally = [&](const std::string& worker, std::uint32_t index, const pb::Tally& message) {
    const record::Tally tally = record::Tally::from_message(message);
    const auto& [first_worker, first_tally] = references.try_emplace(index, worker, tally).first->second;
    if (tally == first_tally) return;
    const ImportSource& source = sources.at(index);
    throw InvalidInputError("mode=mirrored, but worker {} path {} and worker {} path {} differ in their records",
                            first_worker, get_mirror_path(source, first_worker), worker,
                            get_mirror_path(source, worker));
  };
  for (const auto& [worker, scan] : scans) {
    const pb::DatasetTaskResult& result = scan.report.dataset_result();
    for (const pb::SectionResult& section : result.sections()) add_tally(worker, section.index(), section.tally());
    for (const pb::BatchResult& batch : result.batch_results())
      add_tally(worker, batch.index(), batch.segments().empty() ? pb::Tally() : batch.segments(0).tally());
  }
}

}  // namespace pipesort::coordinator
