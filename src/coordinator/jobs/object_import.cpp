#include "coordinator/jobs/object_import.h"

#include <algorithm>

#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/worker_selection.h"
#include "net/s3/object_url.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {

bool is_object_import(const pb::ImportRequest& request) {
  return net::is_object_url(request.glob()) || std::ranges::any_of(request.globs(), net::is_object_url);
}

void prepare_import_patterns(pb::ImportRequest& request) {
  const std::vector<std::string> globs = list_globs(request);
  if (!is_object_import(request)) {
    for (const std::string& pattern : globs) validate_worker_path("glob", pattern);
    return;
  }
  for (const std::string& pattern : globs) {
    if (!net::is_object_url(pattern))
      throw InvalidInputError("glob={}: an import cannot mix files and objects", pattern);
    net::parse_object_url(pattern);
  }
  if (!request.parity()) {
    throw InvalidInputError(
        "glob={} is a URL of an object store, which needs --parity, because only that copies the input", globs.front());
  }
  if (request.mode() == pb::ImportRequest::mirrored || !request.workers().empty()) {
    throw InvalidInputError("all workers read the objects of glob={}, so mode=mirrored and workers do not apply",
                            globs.front());
  }
  request.set_mode(pb::ImportRequest::shared);
}

void run_object_listing(TaskGroup& tasks, StoreFailures& failures, TaskSpecs specs, TaskGroup::Callback on_done) {
  if (specs.empty()) throw RefusedError("no worker is up that could list the objects");
  TaskSpecs first_spec;
  first_spec.insert(specs.extract(specs.begin()));
  tasks.run(std::move(first_spec),
            [&tasks, &failures, specs = std::move(specs), on_done = std::move(on_done)](const TaskOutcomes& outcomes) {
              if (!failures.record_outcomes(outcomes) || specs.empty()) return on_done(outcomes);
              run_object_listing(tasks, failures, specs, on_done);
            });
}

std::vector<ImportSource> resolve_object_sources(const std::vector<pb::ListedFile>& objects, const WorkerMap& workers) {
  const std::vector<std::string> readers = list_live_workers(workers);
  Uint128 total_size = 1;
  for (const pb::ListedFile& listed : objects) total_size += listed.file().size();
  std::set<std::string_view> paths;
  std::vector<ImportSource> sources;
  Uint128 offset = 0;
  for (const pb::ListedFile& listed : objects) {
    if (!paths.insert(listed.file().path()).second) {
      throw InvalidInputError("object {} matches two of the patterns", listed.file().path());
    }
    ImportSource& source = sources.emplace_back();
    source.glob_index = listed.glob_index();
    source.encoding = record::FileEncoding::from_message(listed.encoding());
    pb::Replica& holder = source.holders.emplace_back();
    holder.set_worker(readers[static_cast<std::size_t>(offset * readers.size() / total_size)]);
    *holder.mutable_imported() = listed.file();
    offset += listed.file().size();
  }
  return sources;
}

}  // namespace pipesort::coordinator
