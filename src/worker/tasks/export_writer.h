#pragma once

#include <vector>

#include "storage/files/root_calls.h"
#include "worker/tasks/export_directory.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {

// Writes the task's sections as files into the staging directories of `directories`, in parallel on all their disks,
// and adds the files to the task's result. The files that one directory cannot take go to the others. Throws IoError if
// none is left.
void write_export_files(TaskRun& run, const storage::RootCalls& calls, const std::vector<ExportDirectory>& directories,
                        const std::stop_token& stop);

}  // namespace pipesort::worker
