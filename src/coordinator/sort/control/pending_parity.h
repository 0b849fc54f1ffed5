#pragma once

#include "coordinator/sort/sort_admission.h"
#include "coordinator/tasks/task_group.h"
#include "proto/catalog.pb.h"

namespace pipesort::coordinator {

// A lost member takes a column from the parity rows of the finished output. Returns, by worker, the units of these rows
// that the round in `progress.round()` encodes again beside its merge, and reserves the space of their parity in
// addition to `requirement`. The PreCommit encodes whatever still lacks parity after the last round.
TaskSpecs plan_pending_parity(JobContext& context, const SortParameters& parameters, const pb::SortProgress& progress,
                              SpaceRequirement requirement);

}  // namespace pipesort::coordinator
