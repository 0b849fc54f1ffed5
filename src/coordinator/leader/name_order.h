#pragma once

#include <set>
#include <string>

#include "coordinator/core/dataset_registry.h"
#include "coordinator/core/names.h"

// The rules by which jobs on one dataset name take effect in the order of their submission, or are refused.
//
// A job binds each of its names to a generation when it is submitted. A name that an earlier unfinished job writes is
// pending instead: the job waits, and binds it when that job has ended. A put or a removal never waits, and is never
// waited for, because the client of a put may have died. A job that would undo one of them is refused.
namespace pipesort::coordinator {

// Binds all names of a new `record`. Those in `written_names`, the outputs of earlier jobs, become pending.
void bind_names(const DatasetRegistry& datasets, const std::set<std::string>& written_names, pb::JobRecord& record);

// Binds the pending names that are no longer in `written_names`. Returns whether there were any.
bool bind_pending_names(const DatasetRegistry& datasets, const std::set<std::string>& written_names,
                        pb::JobRecord& record);

// Throws RefusedError if the request has an output whose name is taken, and does not replace it. The output of an
// attempt of `base_job_id` is always replaced.
void check_output_name(const DatasetRegistry& datasets, const RequestNames& names, const std::string& base_job_id);

// Like check_output_name(). Also throws RefusedError if the output's name has another generation than the job has
// bound, unless it has been removed and is not an input.
void check_output_generation(const DatasetRegistry& datasets, const pb::JobRecord& record);

// Returns Manifest.contained_job_ids for the output of `record`.
std::set<std::string> list_contained_job_ids(const DatasetRegistry& datasets, const pb::JobRecord& record);

// Throws RefusedError if the datasets show that the sort in `record` has succeeded before, and that repeating it would
// add its records twice or discard those of later jobs.
void refuse_contained_job(const DatasetRegistry& datasets, const pb::JobRecord& record);

}  // namespace pipesort::coordinator
