#pragma once

#include "coordinator/jobs/import_sources.h"
#include "coordinator/jobs/store_failures.h"

// What an import from an object store does differently from that of a shared file system.
namespace pipesort::coordinator {

bool is_object_import(const pb::ImportRequest& request);

// Validates the patterns of `request`, and gives one for objects the mode `shared`. Throws InvalidInputError.
void prepare_import_patterns(pb::ImportRequest& request);

// Runs one of `specs`, which are equal, and another if its worker cannot reach the store.
void run_object_listing(TaskGroup& tasks, StoreFailures& failures, TaskSpecs specs, TaskGroup::Callback on_done);

// Returns the listed objects in input order. Any worker can read an object, so its one holder is only the preferred
// reader. Throws InvalidInputError for an object that is listed twice.
std::vector<ImportSource> resolve_object_sources(const std::vector<pb::ListedFile>& objects, const WorkerMap& workers);

}  // namespace pipesort::coordinator
