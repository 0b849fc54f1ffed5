#pragma once

#include "coordinator/core/cluster_state.h"
#include "net/s3/object_url.h"

namespace pipesort::coordinator {

inline bool is_object_export(const pb::JobRecord& record) {
  return net::is_object_url(record.status().request().export_().directory());
}

// Also for an attempt that only checks the result of an earlier one.
std::unique_ptr<Job> create_object_export_job(JobContext& context, ClusterState& cluster, const pb::JobRecord& record);

}  // namespace pipesort::coordinator
