#pragma once

#include "worker/tasks/task_run.h"

namespace pipesort::worker {

// Carries out an ExportTask that has `objects`.
void run_object_export_task(TaskRun& run, const std::stop_token& stop);

// Carries out those of ExportTask.cleanups that are in an object store, and adds the complete ones to the result.
void run_object_cleanups(TaskRun& run, const std::stop_token& stop);

}  // namespace pipesort::worker
