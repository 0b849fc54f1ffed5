#pragma once

#include "coordinator/tasks/task_group.h"

// The repair of key indexes, which are written again from their records.
namespace pipesort::coordinator {

// Returns tasks for the indexes that have no usable replica outside draining workers, and whose partition has all its
// files. Each goes to another worker, as far as possible.
TaskSpecs plan_key_indexes(const pb::Manifest& manifest, const WorkerMap& workers);

// Makes each written file the only replica of its index, and returns the workers and IDs of those files.
std::vector<std::pair<std::string, std::uint64_t>> apply_key_indexes(pb::Manifest& manifest,
                                                                     const TaskOutcomes& outcomes);

}  // namespace pipesort::coordinator
