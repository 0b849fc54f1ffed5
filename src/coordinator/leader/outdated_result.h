#pragma once

#include <optional>
#include <string>

#include "coordinator/core/cluster_state.h"

// Decides from the catalog whether the success of an attempt still answers a repeated request.
namespace pipesort::coordinator {

// The dataset `name` must exist.
bool is_unavailable(const ClusterState& cluster, const std::string& name);

// Returns why the result of `succeeded` is outdated, or nothing. `request` repeats that job.
std::optional<std::string> find_outdated_reason(const ClusterState& cluster, const pb::JobRecord& succeeded,
                                                const pb::JobRequest& request);

// Call it before `request` runs again because of `reason`. Throws RefusedError without retry_failed, and if another
// attempt of `succeeded` could add its records twice.
void require_repeatable_job(const pb::JobRequest& succeeded, const pb::JobRequest& request, const std::string& reason);

// The values of JobDescriptor::find_outdated_reason.
std::optional<std::string> find_changed_imported_input(const ClusterState& cluster, const pb::JobRecord& succeeded,
                                                       const pb::JobRequest& request);
std::optional<std::string> find_unverifiable_input(const ClusterState& cluster, const pb::JobRecord& succeeded,
                                                   const pb::JobRequest& request);
std::optional<std::string> find_changed_upload(const ClusterState& cluster, const pb::JobRecord& succeeded,
                                               const pb::JobRequest& request);

}  // namespace pipesort::coordinator
