#include "coordinator/jobs/import_listing.h"

#include <algorithm>

#include "coordinator/jobs/object_import.h"
#include "record/sort_key.h"
#include "util/fingerprint.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {
namespace {

// A worker that is down is addressed too, because its files would otherwise be left out silently. A drained one may
// still have received files, so it is exempt only if a count proves the input complete. A shared file system needs
// none.
std::vector<std::string> list_addressed_workers(const pb::ImportRequest& request, const WorkerMap& workers) {
  std::vector<std::string> names(request.workers().begin(), request.workers().end());
  if (names.empty()) {
    for (const auto& [name, worker] : workers) {
      const bool is_optional =
          (worker.is_draining && has_expected_count(request)) || request.mode() == pb::ImportRequest::shared;
      if (worker.is_live || !is_optional) names.push_back(name);
    }
  }
  if (names.empty()) throw RefusedError("none of worker_count={} workers is up", workers.size());
  for (const std::string& name : names) {
    if (!workers.contains(name)) throw InvalidInputError("import addresses unknown worker {}", name);
    if (!workers.at(name).is_live) {
      throw Error(ErrorCode::kFailed,
                  "import needs an answer from every addressed worker, but worker {0} is down; start it, or to import "
                  "without its files, {1}pass --expect-files or --expect-records",
                  name, workers.at(name).is_draining ? "" : fmt::format("run 'pipesort nodes drain {}' and ", name));
    }
  }
  return names;
}

void require_mounted_roots(const std::string& worker, const google::protobuf::RepeatedPtrField<std::string>& failures) {
  if (failures.empty()) return;
  throw Error(ErrorCode::kFailed, "{}; mount it, or pass --expect-files or --expect-records",
              attribute_error(worker, failures[0]));
}

std::uint64_t compute_metadata_fingerprint(const pb::DatasetTaskResult& result) {
  std::uint64_t fingerprint = 0;
  for (const pb::ListedFile& listed : result.listed_files()) {
    const pb::ImportedFile& file = listed.file();
    fingerprint = compute_fingerprint(fmt::format("{:?} {} {} {} {}", listed.matched_path(), file.inode(), file.size(),
                                                  file.mtime_ns(), file.ctime_ns()),
                                      fingerprint);
  }
  return fingerprint;
}

TaskSpecs plan_list_tasks(const pb::ImportRequest& request, const std::vector<std::string>& worker_names) {
  pb::DatasetHeader header;
  header.set_record_size(request.record_size() == 0 ? record::kDefaultRecordSize : request.record_size());
  const std::vector<std::string> globs = list_globs(request);
  TaskSpecs specs;
  for (const std::string& worker : worker_names) {
    pb::ListTask& task = *get_or_add_spec(specs, worker, header).mutable_list();
    task.mutable_globs()->Add(globs.begin(), globs.end());
    task.set_header_bytes(request.header_bytes());
    task.set_trailer_bytes(request.trailer_bytes());
    task.set_record_format(request.record_format());
    task.set_format(request.format());
    task.set_has_schema(request.has_schema());
  }
  return specs;
}

}  // namespace

TaskSpecs plan_import_listing(const pb::ImportRequest& request, const WorkerMap& workers) {
  return plan_list_tasks(request, list_addressed_workers(request, workers));
}

TaskSpecs plan_source_check(const pb::ImportRequest& request, const WorkerMap& workers) {
  std::vector<std::string> names;
  for (const auto& [name, worker] : workers) {
    if (worker.is_live && (request.workers().empty() || std::ranges::count(request.workers(), name) > 0))
      names.push_back(name);
  }
  TaskSpecs specs = plan_list_tasks(request, names);
  for (auto& [worker, spec] : specs) spec.mutable_list()->set_skips_unusable_roots(true);
  return specs;
}

bool is_listing_complete(const TaskOutcome& listing) {
  const pb::DatasetTaskResult& result = listing.report.dataset_result();
  return result.import_root_failures().empty() && result.unmounted_root_failures().empty();
}

std::vector<std::string> list_unchecked_workers(const pb::DatasetHeader& header, const TaskOutcomes& listings) {
  std::vector<std::string> names;
  for (const auto& [worker, fingerprint] : header.source_fingerprints()) {
    if (!listings.contains(worker) || !is_listing_complete(listings.at(worker))) names.push_back(worker);
  }
  std::ranges::sort(names);
  return names;
}

void require_import_answers(const TaskOutcomes& outcomes) {
  if (const std::string failure = describe_first_failure(outcomes); !failure.empty()) {
    throw Error(ErrorCode::kFailed, "import needs an answer from every addressed worker: {}", failure);
  }
}

void require_complete_roots(const pb::ImportRequest& request, const WorkerMap& workers, const TaskOutcomes& outcomes) {
  if (has_expected_count(request)) return;
  for (const auto& [worker, outcome] : outcomes) {
    if (const auto& failures = outcome.report.dataset_result().import_root_failures();
        is_object_import(request) && !failures.empty()) {
      throw InvalidInputError("{}; to import the objects as they are, pass --expect-files or --expect-records",
                              failures[0]);
    }
    require_mounted_roots(worker, outcome.report.dataset_result().unmounted_root_failures());
    // Shared files lie neither on a worker's machine nor on its disks.
    if (request.mode() == pb::ImportRequest::shared) continue;
    if (const std::string& address = workers.at(worker).displaced_address; !address.empty()) {
      throw Error(ErrorCode::kFailed,
                  "worker {0} has taken its name from the machine at address={1}, whose files import would omit; if "
                  "that machine has no input, run 'pipesort nodes undrain {0}', or pass --expect-files or "
                  "--expect-records",
                  worker, address);
    }
    require_mounted_roots(worker, outcome.report.dataset_result().import_root_failures());
  }
}

std::uint64_t compute_listing_fingerprint(const pb::DatasetTaskResult& result) {
  std::uint64_t fingerprint = compute_metadata_fingerprint(result);
  for (const pb::ListedFile& listed : result.listed_files()) {
    if (!listed.file().has_content_fingerprint()) continue;
    fingerprint = compute_fingerprint(std::to_string(listed.file().content_fingerprint()), fingerprint);
  }
  return fingerprint;
}

std::optional<std::string> compare_listings(const pb::ImportRequest& request, const pb::DatasetHeader& header,
                                            const TaskOutcomes& listings) {
  const auto& fingerprints = header.source_fingerprints();
  bool has_confirmation = false;
  for (const auto& [worker, outcome] : listings) {
    // On a shared file system, any worker that took part answers for all.
    if (request.mode() == pb::ImportRequest::shared && !fingerprints.contains(worker)) continue;
    const std::uint64_t fingerprint = fingerprints.contains(worker) ? fingerprints.at(worker) : 0;
    const pb::DatasetTaskResult& result = outcome.report.dataset_result();
    // Release 0.4.1 and earlier ones left out the content of files on a tmpfs.
    if (fingerprint != compute_listing_fingerprint(result) && fingerprint != compute_metadata_fingerprint(result))
      return describe_changed_files(worker);
    has_confirmation = true;
  }
  if (has_confirmation) return std::nullopt;
  return "no worker that has listed its input files can confirm them";
}

std::string describe_changed_files(const std::string& worker) {
  return fmt::format("its input files have changed on worker {}", worker);
}

}  // namespace pipesort::coordinator
