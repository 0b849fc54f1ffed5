#pragma once

#include "coordinator/tasks/task_group.h"

// A job reads different parts of a file from different mirrors, so mirrors that differ would give a mix of both.
namespace pipesort::coordinator {

// Returns tasks in which each holder reads its replicas of the files that have several.
TaskSpecs plan_mirror_scans(const pb::Manifest& manifest);

// Throws InvalidInputError unless those tasks, which must have succeeded, read the same records in the same order.
void compare_mirrors(const pb::Manifest& manifest, const TaskOutcomes& scans);

}  // namespace pipesort::coordinator
