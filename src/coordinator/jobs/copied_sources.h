#pragma once

#include <optional>
#include <string>

#include "coordinator/tasks/task_group.h"

// An import with parity stores which files it has copied, and a repetition compares them with those that match then.
namespace pipesort::coordinator {

// Sets Manifest.source_files from the results of list tasks.
void set_source_files(const pb::ImportRequest& request, const TaskOutcomes& listings, pb::Manifest& manifest);

// Returns why `copy` is outdated, which it is if a listed file was not copied, or has changed since. `request` has the
// arguments of the import that has made it.
//
// The copy does not need its files, so their deletion does not outdate it. Throws RefusedError if only some are gone,
// and no expected count says that the copy is still right. Also throws it if only a worker that the import has not
// listed has other files, since those may be older than the copy or newer.
std::optional<std::string> compare_source_files(const pb::ImportRequest& request, const pb::Manifest& copy,
                                                const TaskOutcomes& listings);

// Throws RefusedError if a retry would replace `copy` by fewer files, and `request` expects no count.
void refuse_partial_delivery(const pb::ImportRequest& request, const pb::Manifest& copy,
                             const pb::Manifest& replacement);

}  // namespace pipesort::coordinator
