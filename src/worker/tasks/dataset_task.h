#pragma once

#include <memory>

#include "worker/task.h"

namespace pipesort::worker {

// Creates the task for a step of any job other than sort.
std::unique_ptr<Task> create_dataset_task(const WorkerContext& context, pb::DatasetTaskSpec spec);

}  // namespace pipesort::worker
