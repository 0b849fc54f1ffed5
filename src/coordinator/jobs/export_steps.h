#pragma once

#include <set>
#include <string>

#include "coordinator/tasks/task_group.h"

// What the jobs export and unexport share.
namespace pipesort::coordinator {

// Returns the marker of a job whose attempt has not begun.
pb::ExportMarker make_export_marker(const std::string& job_id);

// Throws RefusedError if `task` would remove an imported file. `outcomes` are those of the step inspect. A worker that
// has not answered runs the removal later, so its files are judged by their paths.
void refuse_imported_export_files(JobContext& context, const pb::ExportTask& task, const TaskOutcomes& outcomes);

// Returns the workers whose task has succeeded below each of their roots.
std::set<std::string> list_completed_workers(const TaskOutcomes& outcomes);

}  // namespace pipesort::coordinator
