#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/core/cluster_state.h"
#include "coordinator/tasks/task_group.h"

// Finds the exports that an export replaces, or an unexport removes.
namespace pipesort::coordinator {

// One generation, or one plain export.
struct SelectedExport {
  // The catalog's record, or a new one. That of a plain export has no paths.
  pb::ExportGeneration generation;
  // By worker. They point into the outcomes of the step inspect.
  std::multimap<std::string, const pb::FoundExport*> directories;
  // The paths that consumers use, in the form of the request's directory.
  std::set<std::string> names;

  bool is_plain() const { return generation.paths().empty(); }
  // Whether consumers see any of its directories.
  bool is_visible() const;
  // Whether an attempt of the export job with `record` has written it.
  bool is_written_by(const pb::JobRecord& record) const;
  // Returns its marker if consumers see all of its files, unmodified, and otherwise null.
  const pb::ExportMarker* find_intact_marker() const;
};

// Returns the step inspect of the job with `record`, without cleanups.
pb::ExportTask make_export_inspection(const JobHistory& history, const pb::JobRecord& record);

// Returns what the workers have found in the step `inspection`, and what the catalog lists there but no worker has
// found, because its holders are down or a user has deleted it.
std::vector<SelectedExport> select_exports(JobContext& context, const ExportRegistry& registry,
                                           const pb::ExportTask& inspection, const TaskOutcomes& outcomes);

// Returns the only one of `exports` that consumers see if the job with `record` has written it, and otherwise null.
const SelectedExport* find_own_export(const std::vector<SelectedExport>& exports, const pb::JobRecord& record);

// Returns the form of `path` that the catalog stores for a request with `directory`.
const std::string& get_stored_path(const pb::ExportPath& path, const std::string& directory);

// An imported file pins its export. Throws RefusedError if any of `exports` is pinned.
void refuse_pinned_exports(const JobContext& context, const std::vector<SelectedExport>& exports);

// Only a worker that has found a plain export deletes it. Returns the holders that are not among `workers`, and
// therefore keep their parts of `exports`.
std::set<std::string> list_keeping_holders(const std::vector<SelectedExport>& exports,
                                           const std::set<std::string>& workers);

// Stages the tombstones of the generations, and forgets the plain exports that no holder outside `workers` keeps.
void stage_export_removals(ExportRegistry& registry, const std::vector<SelectedExport>& exports,
                           const std::set<std::string>& workers);

// Returns the workers whose task has succeeded below each of their roots.
std::set<std::string> list_completed_workers(const TaskOutcomes& outcomes);

inline const pb::ExportResult& get_export_result(const TaskOutcome& outcome) {
  return outcome.report.dataset_result().export_();
}

}  // namespace pipesort::coordinator
