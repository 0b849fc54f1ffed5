#pragma once

#include "coordinator/health/replica_spread.h"
#include "coordinator/tasks/task_group.h"

// An imported file on shared storage has several replicas that name the same file. Their workers are its *readers*.
namespace pipesort::coordinator {

// Returns confirm tasks that ask one more worker for each shared file that has too few readers besides draining and
// removed ones. Each `attempt_index` selects other workers.
TaskSpecs plan_shared_readers(const pb::Manifest& manifest, const WorkerMap& workers, std::size_t attempt_index);

// Lists the workers that have confirmed a file as its readers, and returns the number of new replicas.
std::size_t apply_shared_readers(pb::Manifest& manifest, const TaskOutcomes& outcomes);

}  // namespace pipesort::coordinator
