#include "coordinator/jobs/copied_sources.h"

#include <algorithm>
#include <cstring>
#include <set>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "util/fingerprint.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kFileFingerprintSize = sizeof(std::uint64_t);

// A shared file has the same fingerprint on all workers.
std::uint64_t compute_file_fingerprint(const pb::ImportRequest& request, const std::string& worker,
                                       const pb::ListedFile& listed) {
  const pb::ImportedFile& file = listed.file();
  const bool is_shared = request.mode() == pb::ImportRequest::shared;
  return compute_fingerprint(fmt::format("{:?} {:?} {} {} {} {}", is_shared ? "" : worker, listed.matched_path(),
                                         is_shared ? 0 : file.inode(), file.size(), file.mtime_ns(), file.ctime_ns()),
                             is_shared ? 0 : file.content_fingerprint());
}

// Only some of the workers that share a file may see that it lies on a tmpfs.
std::uint64_t compute_shared_content_fingerprint(const pb::ImportRequest& request, const pb::ListedFile& listed) {
  return compute_fingerprint(std::to_string(listed.file().content_fingerprint()),
                             compute_file_fingerprint(request, "", listed));
}

void append_fingerprint(std::uint64_t fingerprint, std::string& bytes) {
  bytes.append(reinterpret_cast<const char*>(&fingerprint), kFileFingerprintSize);
}

std::vector<std::uint64_t> parse_fingerprints(const std::string& bytes) {
  std::vector<std::uint64_t> fingerprints(bytes.size() / kFileFingerprintSize);
  for (std::size_t index = 0; index < fingerprints.size(); ++index) {
    std::memcpy(&fingerprints[index], &bytes[index * kFileFingerprintSize], kFileFingerprintSize);
  }
  return fingerprints;
}

// Returns a value for each of `files.fingerprints`. The mirrors of one file have the same.
std::vector<std::uint64_t> list_source_ids(const pb::SourceFiles& files) {
  const bool is_mirrored = files.path_fingerprints().size() == files.fingerprints().size();
  return parse_fingerprints(is_mirrored ? files.path_fingerprints() : files.fingerprints());
}

std::size_t count_source_files(const pb::Manifest& manifest) {
  std::unordered_set<std::uint64_t> source_ids;
  for (const pb::SourceFiles& files : manifest.source_files()) {
    std::ranges::copy(list_source_ids(files), std::inserter(source_ids, source_ids.end()));
  }
  return source_ids.size();
}

// Returns whether `listings` would have `files` if they existed.
bool is_covered_by_listings(const pb::SourceFiles& files, const TaskOutcomes& listings, const WorkerMap& workers) {
  const auto is_complete = [&](const TaskOutcomes::value_type& entry) {
    const pb::DatasetTaskResult& result = entry.second.report.dataset_result();
    return entry.second.has_succeeded() &&
           (!result.has_skipped_roots() || std::ranges::count(result.complete_roots(), files.import_root()) > 0);
  };
  if (files.worker().empty()) return std::ranges::any_of(listings, is_complete);
  const auto listing = listings.find(files.worker());
  return listing != listings.end() && is_complete(*listing) && workers.contains(files.worker()) &&
         std::ranges::any_of(workers.at(files.worker()).disks, [&](const pb::DiskStatus& disk) {
           return disk.disk_id() == files.disk_id() && disk.failure().empty();
         });
}

std::uint64_t find_latest_ctime_ns(const TaskOutcome& listing) {
  std::int64_t ctime_ns = 0;
  for (const pb::ListedFile& listed : listing.report.dataset_result().listed_files()) {
    ctime_ns = std::max(ctime_ns, listed.file().ctime_ns());
  }
  return ctime_ns;
}

// An unreadable directory may hide a correction or a new delivery.
void refuse_forbidden_directories(const TaskOutcomes& listings) {
  for (const auto& [worker, outcome] : listings) {
    const auto& directories = outcome.report.dataset_result().forbidden_directories();
    if (directories.empty()) continue;
    throw InvalidInputError(
        "the input of the earlier import cannot be checked: worker {} may not list {:?}: Permission denied", worker,
        directories[0]);
  }
}

// Returns whether one of `files` is not listed, and may lie in a directory that its worker may not read.
bool may_have_hidden_file(const pb::SourceFiles& files, const TaskOutcomes& listings,
                          const std::unordered_set<std::uint64_t>& listed_fingerprints) {
  if (!files.worker().empty()) {
    const auto listing = listings.find(files.worker());
    if (listing == listings.end() || listing->second.report.dataset_result().forbidden_directories().empty())
      return false;
  }
  return !std::ranges::all_of(parse_fingerprints(files.fingerprints()),
                              [&](std::uint64_t fingerprint) { return listed_fingerprints.contains(fingerprint); });
}

void set_shared_content_fingerprints(const pb::ImportRequest& request, const TaskOutcomes& listings,
                                     pb::SourceFiles& files) {
  std::set<std::uint64_t> fingerprints;
  for (const auto& [worker, outcome] : listings) {
    for (const pb::ListedFile& listed : outcome.report.dataset_result().listed_files()) {
      if (listed.file().has_content_fingerprint())
        fingerprints.insert(compute_shared_content_fingerprint(request, listed));
    }
  }
  for (const std::uint64_t fingerprint : fingerprints)
    append_fingerprint(fingerprint, *files.mutable_content_fingerprints());
}

bool has_expected_count(const pb::ImportRequest& request) {
  return request.has_expected_file_count() || request.has_expected_record_count();
}

std::string describe_changed_files(const std::string& worker) {
  return fmt::format("its input files have changed on worker {}", worker);
}

}  // namespace

void drop_omitted_listings(const pb::JobStatus& job, const pb::DatasetHeader& output, TaskOutcomes& listings) {
  const pb::ImportRequest& request = job.request().import();
  std::erase_if(listings, [&](const TaskOutcomes::value_type& entry) {
    const auto& [worker, listing] = entry;
    if (output.source_fingerprints().contains(worker)) return false;
    if (request.mode() == pb::ImportRequest::shared) return true;
    const std::uint64_t ctime_ms = find_latest_ctime_ns(listing) / 1'000'000;
    if (std::cmp_greater_equal(ctime_ms, job.submitted_unix_ms())) return false;
    if (has_expected_count(request) || !request.parity()) return has_expected_count(request);
    if (listing.report.dataset_result().listed_files().empty()) return true;
    throw RefusedError(
        "job {} has succeeded without worker {}, which has older files that match; to keep dataset {}, delete them, or "
        "to import all files again, pass --retry-failed and their count as --expect-files",
        job.job_id(), worker, output.name());
  });
}

void set_source_files(const pb::ImportRequest& request, const TaskOutcomes& listings, const WorkerMap& workers,
                      pb::Manifest& manifest) {
  const bool is_shared = request.mode() == pb::ImportRequest::shared;
  for (const auto& [worker, outcome] : listings) {
    (*manifest.mutable_header()->mutable_source_fingerprints())[worker] = find_latest_ctime_ns(outcome);
    if (is_shared && worker != listings.begin()->first) continue;
    const std::vector<pb::DiskStatus>& disks = workers.at(worker).disks;
    std::map<std::pair<std::uint64_t, std::string>, pb::SourceFiles> files_by_location;
    for (const pb::ListedFile& listed : outcome.report.dataset_result().listed_files()) {
      const bool has_disk = !is_shared && listed.disk_index() < disks.size();
      const std::string& path = listed.matched_path();
      const std::string root = path.substr(0, path.size() - listed.relative_path().size());
      pb::SourceFiles& files = files_by_location[{has_disk ? disks[listed.disk_index()].disk_id() : 0, root}];
      append_fingerprint(compute_file_fingerprint(request, worker, listed), *files.mutable_fingerprints());
      if (request.mode() == pb::ImportRequest::mirrored) {
        append_fingerprint(compute_fingerprint(listed.relative_path()), *files.mutable_path_fingerprints());
      }
    }
    for (auto& [location, files] : files_by_location) {
      if (!is_shared) files.set_worker(worker);
      files.set_disk_id(location.first);
      files.set_import_root(location.second);
      *manifest.add_source_files() = std::move(files);
    }
  }
  if (is_shared && !manifest.source_files().empty()) {
    set_shared_content_fingerprints(request, listings, *manifest.mutable_source_files(0));
  }
}

std::optional<std::string> compare_source_files(const pb::ImportRequest& request, const pb::ImportRequest& repetition,
                                                const pb::Manifest& copy, const TaskOutcomes& listings,
                                                const WorkerMap& workers) {
  // Release 0.4.1 and earlier ones stored only the latest ctime on each worker.
  if (copy.source_files().empty()) {
    refuse_forbidden_directories(listings);
    const auto& ctimes_ns = copy.header().source_fingerprints();
    for (const auto& [worker, outcome] : listings) {
      if (find_latest_ctime_ns(outcome) > (ctimes_ns.contains(worker) ? ctimes_ns.at(worker) : 0)) {
        return describe_changed_files(worker);
      }
    }
    return std::nullopt;
  }
  std::unordered_map<std::uint64_t, std::uint64_t> source_ids_by_fingerprint;
  std::unordered_map<std::uint64_t, bool> is_missing_by_source_id;
  for (const pb::SourceFiles& files : copy.source_files()) {
    const bool is_covered = is_covered_by_listings(files, listings, workers);
    const std::vector<std::uint64_t> fingerprints = parse_fingerprints(files.fingerprints());
    const std::vector<std::uint64_t> source_ids = list_source_ids(files);
    for (std::size_t index = 0; index < fingerprints.size(); ++index) {
      source_ids_by_fingerprint[fingerprints[index]] = source_ids[index];
      is_missing_by_source_id.try_emplace(source_ids[index], true).first->second &= is_covered;
    }
  }
  const std::vector<std::uint64_t> content_fingerprints =
      parse_fingerprints(copy.source_files(0).content_fingerprints());
  std::string remaining_path;
  std::unordered_set<std::uint64_t> listed_fingerprints;
  for (const auto& [worker, outcome] : listings) {
    for (const pb::ListedFile& listed : outcome.report.dataset_result().listed_files()) {
      const auto entry = source_ids_by_fingerprint.find(compute_file_fingerprint(request, worker, listed));
      if (entry == source_ids_by_fingerprint.end()) return describe_changed_files(worker);
      if (!content_fingerprints.empty() && listed.file().has_content_fingerprint() &&
          !std::ranges::binary_search(content_fingerprints, compute_shared_content_fingerprint(request, listed))) {
        return describe_changed_files(worker);
      }
      is_missing_by_source_id.at(entry->second) = false;
      listed_fingerprints.insert(entry->first);
      if (remaining_path.empty()) remaining_path = worker + ":" + listed.matched_path();
    }
  }
  // If all copied files are there, an expected count proves that there are no others.
  const bool has_count = has_expected_count(repetition) || has_expected_count(request);
  const bool has_other_count =
      (repetition.has_expected_file_count() && repetition.expected_file_count() != is_missing_by_source_id.size()) ||
      (repetition.has_expected_record_count() &&
       repetition.expected_record_count() != copy.header().tally().record_count());
  const auto missing_count =
      std::ranges::count_if(is_missing_by_source_id, [](const auto& entry) { return entry.second; });
  const bool may_hide_files = std::ranges::any_of(copy.source_files(), [&](const pb::SourceFiles& files) {
    return may_have_hidden_file(files, listings, listed_fingerprints);
  });
  if (!has_count || has_other_count || missing_count > 0 || may_hide_files) refuse_forbidden_directories(listings);
  if (missing_count == 0 || remaining_path.empty()) return std::nullopt;
  std::string reason = fmt::format("{} of the file_count={} files that were copied into dataset {} are gone",
                                   missing_count, is_missing_by_source_id.size(), copy.header().name());
  if (has_other_count) return reason;
  if (has_count) return std::nullopt;
  throw RefusedError(
      "{}, but others such as {:?} remain; to keep the dataset, delete those too, or to replace it by them, pass "
      "--retry-failed and their count as --expect-files",
      reason, remaining_path);
}

void refuse_partial_delivery(const pb::ImportRequest& request, const pb::Manifest& copy,
                             const pb::Manifest& replacement) {
  if (has_expected_count(request)) return;
  // A copy of release 0.4.1 or an earlier one has no list of its files.
  const std::uint64_t record_count = replacement.header().tally().record_count();
  if (copy.source_files().empty() && copy.header().parity_count() > 0 &&
      record_count < copy.header().tally().record_count()) {
    throw RefusedError(
        "dataset {} has record_count={}, but the matching files have only {}; deliver all of the input again, or pass "
        "the lower count as --expect-records",
        copy.header().name(), copy.header().tally().record_count(), record_count);
  }
  if (count_source_files(replacement) >= count_source_files(copy)) return;
  throw RefusedError(
      "dataset {} is a copy of file_count={} files, but only {} match; deliver all of the input again, or pass the "
      "lower count as --expect-files",
      copy.header().name(), count_source_files(copy), count_source_files(replacement));
}

}  // namespace pipesort::coordinator
