#include "coordinator/simulation/model_export_root.h"

#include <algorithm>

#include "storage/files/export_file_name.h"
#include "storage/files/export_generation_path.h"
#include "util/fingerprint.h"

namespace pipesort::coordinator::simulation {
namespace {

const std::filesystem::path kModelRootPath = "/root";

pb::ExportPath make_model_path(const std::filesystem::path& relative_path) {
  pb::ExportPath path;
  path.set_absolute(kModelRootPath / relative_path);
  path.set_relative(relative_path);
  return path;
}

std::uint64_t get_model_part_id(std::uint64_t id, const ModelExportRoot::Generation& generation) {
  return generation.files.empty() ? 0 : compute_fingerprint(generation.files.begin()->first, id);
}

}  // namespace

void ModelExportRoot::run_task(World& world, const pb::ExportTask& task, pb::TaskReport& report) {
  pb::ExportResult& result = *report.mutable_dataset_result()->mutable_export_();
  report.set_state(pb::TaskReport::succeeded);
  if (is_mounted) {
    for (const pb::ExportGeneration& cleanup : task.cleanups()) {
      clean_generation(cleanup);
      result.add_cleaned_ids(cleanup.id());
    }
    if (task.step() == pb::ExportTask::inspect || task.step() == pb::ExportTask::list) inspect_directory(task, result);
    if (task.paths().empty() && task.sections().empty()) return;
    if (!task.paths().empty() && run_step(world, task, *report.mutable_dataset_result())) return;
  }
  result.add_skip_reasons("the root or the generation is missing");
  if (task.sections().empty() && task.written_paths().empty()) return;
  report.set_state(pb::TaskReport::failed);
  report.mutable_failure()->set_cause(pb::TaskFailure::transient);
}

void ModelExportRoot::clean_generation(const pb::ExportGeneration& cleanup) {
  const auto entry = generations.find(*storage::find_generation_id(cleanup.paths(0)));
  if (entry == generations.end()) return;
  auto& [id, generation] = *entry;
  if (cleanup.state() == pb::ExportGeneration::committed) {
    generation.previous_id = 0;
    return;
  }
  on_deletion(id);
  if (const auto link = links.find(generation.name); link != links.end() && link->second == id) {
    links.erase(link);
    if (cleanup.state() == pb::ExportGeneration::abandoned && generations.contains(generation.previous_id))
      links[generation.name] = generation.previous_id;
  }
  generations.erase(entry);
}

void ModelExportRoot::inspect_directory(const pb::ExportTask& task, pb::ExportResult& result) const {
  *result.add_directories() = make_model_path(task.directory());
  for (const auto& [id, generation] : generations) {
    if (task.directory() != "." && task.directory() != generation.name) continue;
    pb::FoundExport& found = *result.add_exports();
    *found.mutable_path() = make_model_path(storage::make_generation_path(generation.name, id));
    found.set_name(task.directory() == "." ? generation.name : ".");
    found.set_is_selected(true);
    found.set_is_published(links.contains(generation.name) && links.at(generation.name) == id);
    found.set_is_unmodified(generation.marker.has_value());
    *found.mutable_marker() = generation.marker.value_or(pb::ExportMarker());
    found.set_part_id(get_model_part_id(id, generation));
    for (const auto& [name, records] : generation.files) {
      pb::ImportedFile& file = *found.add_files();
      file.set_path(name);
      file.set_size(records.size() * kRecordSize);
    }
  }
}

bool ModelExportRoot::run_step(World& world, const pb::ExportTask& task, pb::DatasetTaskResult& result) {
  const std::filesystem::path path = task.paths(0);
  const std::uint64_t id = *storage::find_generation_id(path.native());
  const std::string name = path.filename();
  if (task.step() == pb::ExportTask::prepare) {
    generations.try_emplace(id, Generation{.name = name, .previous_id = links.contains(name) ? links.at(name) : 0});
  }
  if (!generations.contains(id)) return false;
  Generation& generation = generations.at(id);
  for (const pb::Section& section : task.sections()) {
    pb::Manifest manifest;
    *manifest.add_partitions() = section.content();
    const Records content = world.read_dataset(manifest);
    const auto first_record = content.begin() + static_cast<std::ptrdiff_t>(section.first_content_record());
    const std::string file_name = storage::make_export_file_name(section.partition_index(), section.first_record());
    const Records& records = generation.staged_files[file_name] =
        Records(first_record, first_record + static_cast<std::ptrdiff_t>(section.record_count()));
    *result.add_sections()->mutable_tally() = get_file_tally(records).to_message();
    result.mutable_export_()->add_written_paths(path / file_name);
  }
  if (task.step() == pb::ExportTask::seal) {
    for (const std::filesystem::path written_path : task.written_paths())
      generation.files.insert(generation.staged_files.extract(written_path.filename()));
  }
  if (task.step() == pb::ExportTask::publish) {
    generation.marker = task.marker();
    links[name] = id;
    if (!generation.files.empty()) result.mutable_export_()->add_part_ids(get_model_part_id(id, generation));
  }
  result.mutable_export_()->add_paths(path);
  return true;
}

}  // namespace pipesort::coordinator::simulation
