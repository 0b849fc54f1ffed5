#include "coordinator/store/restored_exports.h"

#include "coordinator/store/catalog.h"

namespace pipesort::coordinator {
namespace {

void edit_generations(catalog::CatalogEntries& entries, const std::function<void(pb::ExportGeneration&)>& edit) {
  for (auto& entry : entries) {
    if (!entry.first.starts_with(kExportPrefix)) continue;
    auto generation = parse_catalog_entry<pb::ExportGeneration>(entry);
    edit(generation);
    entry.second = generation.SerializeAsString();
  }
}

}  // namespace

void renew_export_records(catalog::CatalogEntries& entries, std::int64_t min_outdated_revision) {
  edit_generations(entries, [&](pb::ExportGeneration& generation) {
    if (generation.state() == pb::ExportGeneration::writing || generation.is_provisional() ||
        generation.leader_revision() >= min_outdated_revision) {
      generation.set_state(pb::ExportGeneration::published);
    }
  });
  if (const auto entry = entries.find(kExportJobsKey); entry != entries.end()) {
    pb::ExportJobs jobs;
    jobs.set_last_attempt(parse_catalog_entry<pb::ExportJobs>(*entry).last_attempt());
    entry->second = jobs.SerializeAsString();
  }
}

void clear_export_revisions(catalog::CatalogEntries& entries) {
  edit_generations(entries, &pb::ExportGeneration::clear_leader_revision);
}

}  // namespace pipesort::coordinator
