#pragma once

#include "worker/tasks/task_run.h"

namespace pipesort::worker {

// Carries out a ListTask whose patterns are s3://BUCKET/PATH. They select objects as match_glob() selects files, with
// the slashes of the keys as directories. An export that is not complete is among the import_root_failures.
void run_object_list_task(TaskRun& run, const std::stop_token& stop);

}  // namespace pipesort::worker
