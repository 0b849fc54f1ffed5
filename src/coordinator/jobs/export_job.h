#pragma once

#include <memory>
#include <string>

#include "coordinator/core/cluster_state.h"
#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// The job replaces what an attempt of `base_job_id` has exported, unless that is empty.
std::unique_ptr<Job> create_export_job(const pb::ExportRequest& request, const std::string& base_job_id,
                                       JobContext& context, ExportLedger& ledger);

std::unique_ptr<Job> create_unexport_job(const pb::UnexportRequest& request, JobContext& context, ExportLedger& ledger);

// `record` is that of the job, and must outlive it.
inline std::unique_ptr<Job> create_export_job(JobContext& context, ClusterState& cluster, const pb::JobRecord& record) {
  const pb::JobRequest& request = record.status().request();
  return create_export_job(request.export_(), request.retry_failed() ? context.get_requested_job_id() : "", context,
                           cluster.exports);
}

inline std::unique_ptr<Job> create_unexport_job(JobContext& context, ClusterState& cluster,
                                                const pb::JobRecord& record) {
  return create_unexport_job(record.status().request().unexport(), context, cluster.exports);
}

}  // namespace pipesort::coordinator
