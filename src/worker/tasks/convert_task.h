#pragma once

#include "worker/tasks/task_run.h"

namespace pipesort::worker {

// Carries out run.get_spec().convert().
void run_convert_task(TaskRun& run, const std::stop_token& stop);

}  // namespace pipesort::worker
