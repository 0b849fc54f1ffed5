#pragma once

#include <set>
#include <string>

#include "coordinator/core/export_ledger.h"
#include "coordinator/tasks/task_group.h"

// What the jobs export and unexport share.
namespace pipesort::coordinator {

// Prepares `task` for the step inspect of a new attempt.
void reset_export_task(const JobContext& context, const ExportLedger& ledger, pb::ExportTask& task);

// Commits the attempt, and completes `task`. `outcomes` are those of the step inspect.
void begin_export_attempt(ExportLedger& ledger, const TaskOutcomes& outcomes, pb::ExportTask& task);

// Throws RefusedError if `task` would remove an imported file. `outcomes` are those of the step inspect. A worker that
// has not answered runs the removal later, so its files are judged by their paths.
void refuse_imported_export_files(JobContext& context, const pb::ExportTask& task, const TaskOutcomes& outcomes);

// `outcomes` are those of the step inspect or complete.
ExportParts list_export_parts(const TaskOutcomes& outcomes);

// Returns the latest ctime of a _SUCCESS that each worker has reported.
MarkerCtimes list_marker_ctimes(const TaskOutcomes& outcomes);

// Returns the workers whose task has succeeded below each of their roots.
std::set<std::string> list_completed_workers(const TaskOutcomes& outcomes);

}  // namespace pipesort::coordinator
