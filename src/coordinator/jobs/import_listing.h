#pragma once

#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

// Such a count proves the input complete.
inline bool has_expected_count(const pb::ImportRequest& request) {
  return request.has_expected_file_count() || request.has_expected_record_count();
}

// Returns a list task for each worker that the import addresses. Throws Error if one of them is down or unknown.
TaskSpecs plan_import_listing(const pb::ImportRequest& request, const WorkerMap& workers);

// Throws Error unless all tasks have succeeded.
void require_import_answers(const TaskOutcomes& outcomes);

// Throws Error if a root may lack the files of a failed disk or of a displaced machine, and nothing else would show
// that.
void require_complete_roots(const pb::ImportRequest& request, const WorkerMap& workers, const TaskOutcomes& outcomes);

// Returns a value that changes if a file of the list task's result is added, removed or written. It is 0 for no files.
std::uint64_t compute_listing_fingerprint(const pb::DatasetTaskResult& result);
// `fingerprint` is a stored result of that function.
bool has_listing_fingerprint(const pb::DatasetTaskResult& result, std::uint64_t fingerprint);

}  // namespace pipesort::coordinator
