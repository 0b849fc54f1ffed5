#pragma once

#include <memory>

#include "coordinator/core/cluster_state.h"
#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// `record` is that of the job, and must outlive it. At most one such job may run at a time, apart from dry runs.
std::unique_ptr<Job> create_export_job(JobContext& context, ClusterState& cluster, const pb::JobRecord& record);
// For the repetition of an export whose dataset is removed or unavailable.
std::unique_ptr<Job> create_export_check_job(JobContext& context, ClusterState& cluster, const pb::JobRecord& record);
std::unique_ptr<Job> create_unexport_job(JobContext& context, ClusterState& cluster, const pb::JobRecord& record);

}  // namespace pipesort::coordinator
