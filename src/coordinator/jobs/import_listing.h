#pragma once

#include <optional>
#include <string>

#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

// Such a count proves the input complete.
inline bool has_expected_count(const pb::ImportRequest& request) {
  return request.has_expected_file_count() || request.has_expected_record_count();
}

// Returns a list task for each worker that the import addresses. Throws Error if one of them is down or unknown.
TaskSpecs plan_import_listing(const pb::ImportRequest& request, const WorkerMap& workers);

// Returns the list tasks with which a repeated import checks its copy. That does not depend on any machine or disk, so
// they leave out the workers that are down, and the roots on failed disks.
TaskSpecs plan_source_check(const pb::ImportRequest& request, const WorkerMap& workers);

// Returns false if a root of the worker may lack the files of a failed disk or of a volume that is not mounted.
bool is_listing_complete(const TaskOutcome& listing);

// Returns the workers of `header` without a complete listing.
std::vector<std::string> list_unchecked_workers(const pb::DatasetHeader& header, const TaskOutcomes& listings);

// Throws Error unless all tasks have succeeded.
void require_import_answers(const TaskOutcomes& outcomes);

// Throws Error if a root may lack the files of a failed disk or of a displaced machine, and nothing else would show
// that.
void require_complete_roots(const pb::ImportRequest& request, const WorkerMap& workers, const TaskOutcomes& outcomes);

// Returns a value that changes if a file of the list task's result is added, removed or written. It is 0 for no files.
std::uint64_t compute_listing_fingerprint(const pb::DatasetTaskResult& result);

// Returns why the dataset with `header`, which `request` has registered in place, is outdated, or nothing.
std::optional<std::string> compare_listings(const pb::ImportRequest& request, const pb::DatasetHeader& header,
                                            const TaskOutcomes& listings);

std::string describe_changed_files(const std::string& worker);

}  // namespace pipesort::coordinator
