#pragma once

#include "storage/files/root_calls.h"
#include "worker/tasks/root_paths.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {

// Writes the task's sections as files with staged names into `directories`, in parallel on all their disks,
// and adds the files to the task's result. The files that one directory cannot take go to the others. Throws IoError if
// none is left.
void write_export_files(TaskRun& run, const storage::RootCalls& calls, const PathList& directories,
                        const std::stop_token& stop);

}  // namespace pipesort::worker
