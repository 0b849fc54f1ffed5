#pragma once

#include <span>

#include "coordinator/health/cluster_view.h"
#include "proto/dataset_tasks.pb.h"

// Plans the three steps that measure the links and uplinks of `workers`. Each returns tasks by worker name, which must
// run at the same time.
namespace pipesort::coordinator {

using MeasurementTasks = std::map<std::string, pb::DatasetTaskSpec>;

// Each worker sends to a different peer, and then to a second one, so that one slow receiver does not decide the
// result. Where possible, the peers are in its own rack and in other failure domains. A single worker sends to itself.
MeasurementTasks plan_link_measurement(std::span<const WorkerInfo* const> workers);

// Each worker sends to one peer in each other rack, or in 16 of them. Empty unless there are several racks.
MeasurementTasks plan_uplink_measurement(std::span<const WorkerInfo* const> workers);

// Tells each worker the sum of the `shares` that the workers of its rack have measured, so that the next leader learns
// it too. It leaves out a rack in which fewer than half of the workers have a share.
MeasurementTasks plan_uplink_storage(std::span<const WorkerInfo* const> workers,
                                     const std::map<std::string, double>& shares);

// Returns the live workers, in name order.
std::vector<const WorkerInfo*> list_measurable_workers(const WorkerMap& workers);

}  // namespace pipesort::coordinator
