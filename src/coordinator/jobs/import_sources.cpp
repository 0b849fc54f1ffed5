#include "coordinator/jobs/import_sources.h"

#include <algorithm>
#include <filesystem>
#include <tuple>
#include <utility>

#include "coordinator/tasks/file_replicas.h"
#include "util/error.h"

namespace pipesort::coordinator {
namespace {

pb::Replica make_holder(const std::string& worker, const pb::ListedFile& listed) {
  pb::Replica replica;
  replica.set_worker(worker);
  replica.set_disk_index(listed.disk_index());
  *replica.mutable_imported() = listed.file();
  return replica;
}

// Recognizes a file that is listed a second time, under any path and by any worker.
class DuplicateDetector {
 public:
  // `listed` must outlive the detector. Throws InvalidInputError for a duplicate.
  void add(const std::string& worker, const std::string& host, const pb::ListedFile& listed) {
    const pb::ImportedFile& file = listed.file();
    std::vector<Entry>& entries = entries_[{file.inode(), file.size(), file.mtime_ns(), file.ctime_ns()}];
    for (const Entry& entry : entries) {
      // Device IDs of a network file system differ between hosts, and between its mounts.
      const bool may_differ_in_device = entry.host != host || entry.listed->is_remote() || listed.is_remote();
      const bool is_same_file = (entry.host == host && entry.listed->device_id() == listed.device_id()) ||
                                (may_differ_in_device && get_file_name(*entry.listed) == get_file_name(listed));
      if (!is_same_file) continue;
      throw InvalidInputError("worker {} path {} and worker {} path {} are the same file, inode={}{}", entry.worker,
                              entry.listed->matched_path(), worker, listed.matched_path(), file.inode(),
                              entry.worker == worker ? "" : "; import a shared file system with mode=shared");
    }
    entries.push_back({worker, host, &listed});
  }

 private:
  struct Entry {
    std::string worker;
    std::string host;
    const pb::ListedFile* listed = nullptr;
  };

  static std::filesystem::path get_file_name(const pb::ListedFile& listed) {
    return std::filesystem::path(listed.file().path()).filename();
  }

  // By inode, size, mtime and ctime.
  std::map<std::tuple<std::uint64_t, std::uint64_t, std::int64_t, std::int64_t>, std::vector<Entry>> entries_;
};

void add_equivalent_holder(ImportSource& source, const std::string& worker, const pb::ListedFile& listed) {
  if (!source.holders.empty()) {
    const pb::Replica& previous = source.holders.back();
    if (previous.worker() == worker) {
      throw InvalidInputError("worker {} has relative_path={} below two import roots, at {} and {}", worker,
                              listed.relative_path(), previous.imported().path(), listed.file().path());
    }
    if (previous.imported().size() != listed.file().size()) {
      throw InvalidInputError("worker {} path {} has size={}, but worker {} path {} has size={}", previous.worker(),
                              previous.imported().path(), previous.imported().size(), worker, listed.matched_path(),
                              listed.file().size());
    }
  }
  source.record_count = listed.record_count();
  source.glob_index = listed.glob_index();
  if (listed.has_encoding()) source.encoding = record::FileEncoding::from_message(listed.encoding());
  source.holders.push_back(make_holder(worker, listed));
}

std::vector<ImportSource> resolve_local_sources(const ImportListings& listings) {
  std::vector<ImportSource> sources;
  for (const auto& [worker, files] : listings) {
    for (const pb::ListedFile& listed : files) {
      add_equivalent_holder(sources.emplace_back(), worker, listed);
    }
  }
  return sources;
}

// Pieces of a shared file are read on different workers, so separate files at one path would give a mix.
void validate_shared_source(const std::string& path, const ImportSource& source, std::size_t worker_count) {
  const pb::Replica& first = source.holders.front();
  if (source.holders.size() != worker_count) {
    throw InvalidInputError("mode=shared, but only {} of worker_count={} workers see path {}, among them {}",
                            source.holders.size(), worker_count, path, first.worker());
  }
  for (const pb::Replica& holder : source.holders) {
    const pb::ImportedFile& file = holder.imported();
    if (file.mtime_ns() == first.imported().mtime_ns() && file.ctime_ns() == first.imported().ctime_ns()) continue;
    throw InvalidInputError(
        "mode=shared, but path {} has another mtime or ctime on worker {} than on worker {}: it is being written, or "
        "they have separate copies, which need mode=mirrored",
        path, holder.worker(), first.worker());
  }
}

// Identifies shared files by absolute path, and mirrors by the path below the import root.
std::vector<ImportSource> resolve_common_sources(pb::ImportRequest::Mode mode, const ImportListings& listings) {
  const bool is_shared = mode == pb::ImportRequest::shared;
  std::map<std::string, ImportSource, NaturalLess> sources_by_path;
  for (const auto& [worker, files] : listings) {
    for (const pb::ListedFile& listed : files) {
      add_equivalent_holder(sources_by_path[is_shared ? listed.matched_path() : listed.relative_path()], worker,
                            listed);
    }
  }
  std::vector<ImportSource> sources;
  for (auto& [path, source] : sources_by_path) {
    if (is_shared) validate_shared_source(path, source, listings.size());
    sources.push_back(std::move(source));
  }
  return sources;
}

}  // namespace

std::vector<ImportSource> resolve_import_sources(pb::ImportRequest::Mode mode, const ImportListings& listings,
                                                 const WorkerMap& workers) {
  const bool is_local = mode == pb::ImportRequest::local;
  DuplicateDetector detector;
  for (const auto& [worker, files] : listings) {
    if (!is_local) detector = {};
    for (const pb::ListedFile& listed : files) {
      if (listed.record_count() > 0 || listed.has_encoding()) detector.add(worker, workers.at(worker).host, listed);
    }
  }
  std::vector<ImportSource> sources =
      is_local ? resolve_local_sources(listings) : resolve_common_sources(mode, listings);
  std::ranges::stable_sort(sources, {}, &ImportSource::glob_index);
  return sources;
}

bool replace_lost_holders(pb::Manifest& manifest, const std::vector<ImportSource>& sources, const WorkerMap& workers) {
  auto source = sources.begin();
  std::uint64_t end_record = 0;
  for (pb::DataFile* file : list_files(manifest)) {
    for (; end_record == source->record_count; ++source) end_record = 0;
    const std::uint64_t first_record = std::exchange(end_record, end_record + file->record_count());
    if (!file->replicas().empty()) continue;
    std::vector<pb::Replica> holders = source->holders;
    std::erase_if(holders, [&](const pb::Replica& holder) { return !is_replica_usable(workers, file->id(), holder); });
    if (holders.empty()) return false;
    pb::ImportedFile& imported = *(*file->add_replicas() = holders[file->id() % holders.size()]).mutable_imported();
    imported.set_offset(imported.offset() + first_record * manifest.header().record_size());
  }
  return true;
}

}  // namespace pipesort::coordinator
