#pragma once

#include <set>
#include <string>

#include "coordinator/core/dataset_registry.h"

// Manifest.contained_job_ids keeps a merge from adding its records twice after the job history has forgotten it.
namespace pipesort::coordinator {

// Returns Manifest.contained_job_ids for the output of `record`.
std::set<std::string> list_contained_job_ids(const DatasetRegistry& datasets, const pb::JobRecord& record);

// Throws RefusedError if the datasets show that the job in `record` has succeeded before, and that repeating it would
// add its records twice or discard those of later jobs.
void refuse_contained_job(const DatasetRegistry& datasets, const pb::JobRecord& record);

}  // namespace pipesort::coordinator
