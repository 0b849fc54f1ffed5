#pragma once

#include "coordinator/jobs/import_sources.h"
#include "coordinator/tasks/task_group.h"

// A job reads different parts of a file from different mirrors, so mirrors that differ would give a mix of both.
namespace pipesort::coordinator {

// Returns tasks in which each holder reads its copies of the sources that have several.
TaskSpecs plan_mirror_scans(const pb::DatasetHeader& header, const std::vector<ImportSource>& sources,
                            const std::function<std::uint64_t()>& generate_id);

// Throws InvalidInputError unless those tasks, which must have succeeded, read the same records in the same order.
void compare_mirrors(const std::vector<ImportSource>& sources, const TaskOutcomes& scans);

}  // namespace pipesort::coordinator
