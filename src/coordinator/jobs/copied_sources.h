#pragma once

#include <optional>
#include <string>

#include "coordinator/tasks/task_group.h"

// An import with parity stores which files it has copied, and a repetition compares them with those that match then.
namespace pipesort::coordinator {

// Removes the listings of workers without which the import `job` has succeeded, such as a drained one that has
// returned, unless they have a file that is newer than the job. An expected count has proved the input complete without
// their older files. If the job has none, such files outdate a plain import, and cause RefusedError for one with
// parity.
void drop_omitted_listings(const pb::JobStatus& job, const pb::DatasetHeader& output, TaskOutcomes& listings);

// Sets Manifest.source_files from the results of list tasks, and the header's source_fingerprints to the latest ctime
// on each worker. Shared files have no worker and no disk.
void set_source_files(const pb::ImportRequest& request, const TaskOutcomes& listings, const WorkerMap& workers,
                      pb::Manifest& manifest);

// Returns why `copy` is outdated, which it is if a listed file was not copied, or has changed since.
//
// Files that are gone were either withdrawn, or deleted because the copy does not need them. If all are gone, the copy
// is current. If only some are, the expected counts of `repetition`, or else of `request`, decide: it is current if it
// has them. Without any count, this throws RefusedError. The files of a worker without a complete listing, and of a
// failed or replaced disk, are not gone. Throws InvalidInputError if a worker may not read a directory, unless there is
// a count, no copied file is gone, and that worker lists all of its own.
std::optional<std::string> compare_source_files(const pb::ImportRequest& request, const pb::ImportRequest& repetition,
                                                const pb::Manifest& copy, const TaskOutcomes& listings,
                                                const WorkerMap& workers);

// Throws RefusedError if a retry would replace `copy` by fewer files, and `request` expects no count.
void refuse_partial_delivery(const pb::ImportRequest& request, const pb::Manifest& copy,
                             const pb::Manifest& replacement);

}  // namespace pipesort::coordinator
