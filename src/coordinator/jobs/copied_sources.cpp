#include "coordinator/jobs/copied_sources.h"

#include <algorithm>
#include <cstring>
#include <set>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "coordinator/jobs/import_listing.h"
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

// Returns whether `listings` would have `files` if they existed. Any worker lists shared files.
bool is_covered_by_listings(const pb::SourceFiles& files, const TaskOutcomes& listings) {
  return std::ranges::any_of(listings, [&](const TaskOutcomes::value_type& entry) {
    return (files.worker().empty() || files.worker() == entry.first) && is_listing_complete(entry.second);
  });
}

// The files that a copy was made from, and which of them a later listing lacks.
class SourceFileSet {
 public:
  SourceFileSet(const pb::ImportRequest& request, const pb::Manifest& copy, const TaskOutcomes& listings)
      : request_(request) {
    for (const pb::SourceFiles& files : copy.source_files()) {
      const bool is_covered = is_covered_by_listings(files, listings);
      const std::vector<std::uint64_t> fingerprints = parse_fingerprints(files.fingerprints());
      const std::vector<std::uint64_t> source_ids = list_source_ids(files);
      for (std::size_t index = 0; index < fingerprints.size(); ++index) {
        source_ids_by_fingerprint_[fingerprints[index]] = source_ids[index];
        is_gone_by_source_id_.try_emplace(source_ids[index], true).first->second &= is_covered;
      }
    }
    if (!copy.source_files().empty())
      content_fingerprints_ = parse_fingerprints(copy.source_files(0).content_fingerprints());
  }

  // Returns false if the file was not copied, or has changed since.
  bool try_mark_present(const std::string& worker, const pb::ListedFile& listed) {
    const auto entry = source_ids_by_fingerprint_.find(compute_file_fingerprint(request_, worker, listed));
    if (entry == source_ids_by_fingerprint_.end()) return false;
    is_gone_by_source_id_.at(entry->second) = false;
    return content_fingerprints_.empty() || !listed.file().has_content_fingerprint() ||
           std::ranges::binary_search(content_fingerprints_, compute_shared_content_fingerprint(request_, listed));
  }

  std::ptrdiff_t count_gone_files() const {
    return std::ranges::count_if(is_gone_by_source_id_, [](const auto& entry) { return entry.second; });
  }

 private:
  const pb::ImportRequest& request_;
  std::unordered_map<std::uint64_t, std::uint64_t> source_ids_by_fingerprint_;
  std::unordered_map<std::uint64_t, bool> is_gone_by_source_id_;
  std::vector<std::uint64_t> content_fingerprints_;
};

}  // namespace

void set_source_files(const pb::ImportRequest& request, const TaskOutcomes& listings, pb::Manifest& manifest) {
  const bool is_shared = request.mode() == pb::ImportRequest::shared;
  for (const auto& [worker, outcome] : listings) {
    pb::SourceFiles& files = *manifest.add_source_files();
    for (const pb::ListedFile& listed : outcome.report.dataset_result().listed_files()) {
      append_fingerprint(compute_file_fingerprint(request, worker, listed), *files.mutable_fingerprints());
      if (request.mode() == pb::ImportRequest::mirrored)
        append_fingerprint(compute_fingerprint(listed.relative_path()), *files.mutable_path_fingerprints());
    }
    // All workers have listed the same files.
    if (is_shared) return set_shared_content_fingerprints(request, listings, files);
    files.set_worker(worker);
  }
}

std::optional<std::string> compare_source_files(const pb::ImportRequest& request, const pb::Manifest& copy,
                                                const TaskOutcomes& listings) {
  // A copy of release 0.4.1 or an earlier one has no list of its files, so any file outdates it.
  SourceFileSet sources(request, copy, listings);
  std::string remaining_path;
  std::string unlisted_worker;
  for (const auto& [worker, outcome] : listings) {
    const bool was_listed =
        request.mode() == pb::ImportRequest::shared || copy.header().source_fingerprints().contains(worker);
    for (const pb::ListedFile& listed : outcome.report.dataset_result().listed_files()) {
      if (!was_listed) {
        unlisted_worker = worker;
      } else if (!sources.try_mark_present(worker, listed)) {
        return describe_changed_files(worker);
      } else if (remaining_path.empty()) {
        remaining_path = worker + ":" + listed.matched_path();
      }
    }
  }
  const std::string& name = copy.header().name();
  if (!unlisted_worker.empty()) {
    throw RefusedError(
        "dataset {} was imported without worker {}, which has files that match; to keep the dataset, delete them, or "
        "to import all files again, remove it",
        name, unlisted_worker);
  }
  if (has_expected_count(request) || remaining_path.empty() || sources.count_gone_files() == 0) return std::nullopt;
  throw RefusedError(
      "{} of the file_count={} files that were copied into dataset {} are gone, but others such as {:?} remain; to "
      "keep "
      "the dataset, delete those too, or to replace it by them, pass --retry-failed and their count as --expect-files",
      sources.count_gone_files(), count_source_files(copy), name, remaining_path);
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
