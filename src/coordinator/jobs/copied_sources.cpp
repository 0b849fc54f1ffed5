#include "coordinator/jobs/copied_sources.h"

#include <algorithm>
#include <cstring>
#include <unordered_map>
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
                                         is_shared ? 0 : file.inode(), file.size(), file.mtime_ns(), file.ctime_ns()));
}

std::size_t count_source_files(const pb::Manifest& manifest) {
  std::size_t byte_count = 0;
  for (const pb::SourceFiles& files : manifest.source_files()) byte_count += files.fingerprints().size();
  return byte_count / kFileFingerprintSize;
}

// Returns whether `listings` would have `files` if they existed.
bool is_covered_by_listings(const pb::SourceFiles& files, const TaskOutcomes& listings, const WorkerMap& workers) {
  const auto is_complete = [](const TaskOutcomes::value_type& entry) {
    return entry.second.has_succeeded() && !entry.second.report.dataset_result().has_skipped_roots();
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
    std::map<std::uint64_t, std::string> fingerprints_by_disk_id;
    for (const pb::ListedFile& listed : outcome.report.dataset_result().listed_files()) {
      const std::uint64_t fingerprint = compute_file_fingerprint(request, worker, listed);
      const bool has_disk = !is_shared && listed.disk_index() < disks.size();
      fingerprints_by_disk_id[has_disk ? disks[listed.disk_index()].disk_id() : 0].append(
          reinterpret_cast<const char*>(&fingerprint), kFileFingerprintSize);
    }
    for (auto& [disk_id, fingerprints] : fingerprints_by_disk_id) {
      pb::SourceFiles& files = *manifest.add_source_files();
      if (!is_shared) files.set_worker(worker);
      files.set_disk_id(disk_id);
      files.set_fingerprints(std::move(fingerprints));
    }
  }
}

std::optional<std::string> compare_source_files(const pb::ImportRequest& request, bool has_other_expectation,
                                                const pb::Manifest& copy, const TaskOutcomes& listings,
                                                const WorkerMap& workers) {
  // Release 0.4.1 and earlier ones stored only the latest ctime on each worker.
  if (copy.source_files().empty()) {
    const auto& ctimes_ns = copy.header().source_fingerprints();
    for (const auto& [worker, outcome] : listings) {
      if (find_latest_ctime_ns(outcome) > (ctimes_ns.contains(worker) ? ctimes_ns.at(worker) : 0)) {
        return describe_changed_files(worker);
      }
    }
    return std::nullopt;
  }
  std::unordered_map<std::uint64_t, bool> is_missing_by_fingerprint;
  for (const pb::SourceFiles& files : copy.source_files()) {
    const bool is_covered = is_covered_by_listings(files, listings, workers);
    for (std::size_t end = kFileFingerprintSize; end <= files.fingerprints().size(); end += kFileFingerprintSize) {
      std::uint64_t fingerprint = 0;
      std::memcpy(&fingerprint, files.fingerprints().data() + end - kFileFingerprintSize, kFileFingerprintSize);
      is_missing_by_fingerprint[fingerprint] = is_covered;
    }
  }
  std::string remaining_path;
  for (const auto& [worker, outcome] : listings) {
    for (const pb::ListedFile& listed : outcome.report.dataset_result().listed_files()) {
      const auto entry = is_missing_by_fingerprint.find(compute_file_fingerprint(request, worker, listed));
      if (entry == is_missing_by_fingerprint.end()) return describe_changed_files(worker);
      entry->second = false;
      if (remaining_path.empty()) remaining_path = worker + ":" + listed.matched_path();
    }
  }
  const auto missing_count =
      std::ranges::count_if(is_missing_by_fingerprint, [](const auto& entry) { return entry.second; });
  if (missing_count == 0 || remaining_path.empty()) return std::nullopt;
  std::string reason = fmt::format("{} of the file_count={} files that were copied into dataset {} are gone",
                                   missing_count, is_missing_by_fingerprint.size(), copy.header().name());
  if (has_other_expectation) return reason;
  throw RefusedError(
      "{}, but others such as {:?} remain; to keep the dataset, delete those too, or to replace it by them, pass "
      "--retry-failed and their count as --expect-files",
      reason, remaining_path);
}

void refuse_partial_delivery(const pb::ImportRequest& request, const pb::Manifest& copy,
                             const pb::Manifest& replacement) {
  if (has_expected_count(request)) return;
  if (count_source_files(replacement) >= count_source_files(copy)) return;
  throw RefusedError(
      "dataset {} is a copy of file_count={} files, but only {} match; deliver all of the input again, or pass the "
      "lower count as --expect-files",
      copy.header().name(), count_source_files(copy), count_source_files(replacement));
}

}  // namespace pipesort::coordinator
