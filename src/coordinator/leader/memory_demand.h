#pragma once

#include <optional>

#include "coordinator/core/dataset_registry.h"
#include "coordinator/core/job.h"

// What jobs and their tasks need of the workers' memory.
namespace pipesort::coordinator {

// Returns whether the job can start, and often finish, without a memory budget.
bool starts_without_budget(const pb::JobRequest& request);

// Returns whether the task allocates buffers, and so must wait until its job has a budget.
bool needs_budget(const pb::TaskSpec& spec);

// Returns the part of the workers' `reserve_bytes` in which the job of `context` runs, or nothing if it needs the main
// pool. `status` has its request, and the size of a put or an import.
std::optional<std::size_t> choose_reserve_budget(const JobContext& context, const pb::JobStatus& status,
                                                 const DatasetRegistry& datasets, std::size_t reserve_bytes);

}  // namespace pipesort::coordinator
