#pragma once

#include "coordinator/leader/name_order.h"

namespace pipesort::coordinator {

// Throws InvalidInputError if the request in `record` is invalid whichever generations the `earlier_writers` publish
// under its pending names. All of its inputs must be bound.
void validate_pending_request(const DatasetRegistry& datasets, const WorkerMap& workers,
                              const NameWriters& earlier_writers, const pb::JobRecord& record);

}  // namespace pipesort::coordinator
