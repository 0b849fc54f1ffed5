#pragma once

#include "net/s3/object_url.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {

inline bool is_object_list_task(const pb::ListTask& task) {
  return !task.globs().empty() && net::is_object_url(task.globs(0));
}

// Carries out a ListTask whose patterns are s3://BUCKET/PATH. They select objects as match_glob() selects files, with
// the slashes of the keys as directories. An export that is not complete is among the import_root_failures.
void run_object_list_task(TaskRun& run, const std::stop_token& stop);

}  // namespace pipesort::worker
