#include "worker/tasks/export_directory.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "io/file.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "storage/files/export_file_name.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/wait.h"
#include "util/fingerprint.h"
#include "util/json.h"
#include "util/logging.h"
#include "util/random_id.h"
#include "worker/tasks/export_identity.h"
#include "worker/tasks/export_marker.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;
using storage::is_export_file_name;

// An empty directory in the staging directory.
constexpr const char* kRetirementTokenName = "retired";

void link_file(const fs::path& source_directory, const fs::path& target_directory, const std::string& name) {
  io::File::open_for_reading(source_directory / name)->link(target_directory / name);
}

// Consumers in the worker's group may read an export, whatever mode a default ACL has left.
void add_group_permissions(const fs::path& path, mode_t permissions) {
  struct stat status {};
  if (io::get_file_system().stat(path, status) != 0 ||
      ((status.st_mode & permissions) != permissions &&
       io::get_file_system().chmod(path, (status.st_mode & ALLPERMS) | permissions) != 0)) {
    io::throw_errno("set the mode of", path);
  }
}

// The mode of an existing directory is its owner's choice.
void make_export_directories(const fs::path& directory) {
  std::vector<fs::path> missing_paths;
  for (fs::path path = directory; !io::is_present(path); path = path.parent_path()) missing_paths.push_back(path);
  io::make_directories_durably(directory);
  for (const fs::path& path : missing_paths) add_group_permissions(path, S_IRGRP | S_IXGRP);
}

// A missing directory has no names.
std::vector<std::string> list_names(const fs::path& directory) {
  if (const mode_t type = io::get_file_type(directory); type != 0 && type != S_IFDIR) {
    throw RefusedError("export directory {} exists, and is not a directory", directory.string());
  }
  std::vector<std::string> names = io::list_names(directory);
  std::ranges::sort(names);
  return names;
}

std::optional<pb::ImportedFile> describe_file(const fs::path& path) {
  struct stat status {};
  if (io::get_file_system().stat(path, status) != 0) return std::nullopt;
  pb::ImportedFile file;
  file.set_path(path.filename());
  file.set_inode(status.st_ino);
  file.set_size(status.st_size);
  file.set_mtime_ns(io::convert_status(status).mtime_ns);
  return file;
}

// An export that is only in a backup has been inspected, and the files in `directory` are those of its replacement.
std::optional<std::uint64_t> find_current_copy_id(const fs::path& directory, const pb::ExportMarker& confirmed) {
  const std::optional<pb::ExportMarker> marker = read_marker(directory / kCompleteMarkerName);
  return marker && get_export_id(*marker) == get_export_id(confirmed) ? find_copy_id(directory, *marker) : std::nullopt;
}

// Excludes the other threads of the process from one staging directory.
class StagingLock {
 public:
  // Throws IoError if another thread has the lock, because that one may hang.
  explicit StagingLock(fs::path path) : path_(std::move(path)) {
    LockedPaths& locked = get_locked_paths();
    const MutexLock lock(locked.mutex);
    if (!locked.paths.insert(path_).second) throw IoError("an earlier task still uses directory {}", path_.string());
  }
  StagingLock(const StagingLock&) = delete;
  StagingLock& operator=(const StagingLock&) = delete;
  ~StagingLock() {
    LockedPaths& locked = get_locked_paths();
    const MutexLock lock(locked.mutex);
    locked.paths.erase(path_);
  }

 private:
  struct LockedPaths {
    Mutex mutex;
    std::set<fs::path> paths GUARDED_BY(mutex);
  };

  static LockedPaths& get_locked_paths() {
    // Never destroyed, because the thread of a hung root may outlive main().
    static auto* const locked = new LockedPaths();
    return *locked;
  }

  const fs::path path_;
};

}  // namespace

ExportDirectory::ExportDirectory(fs::path path, const pb::ExportTask& task, const std::string& worker)
    : path_(std::move(path)),
      task_(&task),
      staging_path_(path_ / fmt::format("{}{}-{}", kStagingPrefix, format_id(task.marker().attempt()),
                                        format_id(compute_fingerprint(worker)))) {}

bool ExportDirectory::is_claimed() const { return io::is_accessible(staging_path_); }

bool ExportDirectory::is_retired() const { return io::is_accessible(staging_path_ / kRetirementTokenName); }

bool ExportDirectory::is_confirmed(const pb::ExportMarker& complete_marker) const {
  return std::ranges::count(task_->unsuccessful_attempts(), complete_marker.attempt()) == 0;
}

bool ExportDirectory::holds_confirmed_export() const {
  const std::optional<pb::ExportMarker> marker = read_marker(path_ / kCompleteMarkerName);
  return marker && is_confirmed(*marker);
}

std::optional<pb::ExportMarker> ExportDirectory::find_confirmed_marker() const {
  // A worker that shares the directory may be moving the export into or out of a backup. It adds the new links first.
  for (const bool reads_backup : {false, true, false}) {
    const std::vector<std::string> backup_names = reads_backup ? list_backup_names() : std::vector<std::string>();
    std::optional<pb::ExportMarker> marker =
        read_marker((backup_names.empty() ? path_ : path_ / backup_names.back()) / kCompleteMarkerName);
    if (marker && is_confirmed(*marker)) return marker;
  }
  return std::nullopt;
}

bool ExportDirectory::may_replace(const pb::ExportMarker& marker) const {
  if (task_->mode() != pb::ExportTask::create) return true;
  const auto removal = task_->removed_exports().find(get_export_id(marker));
  if (removal != task_->removed_exports().end() && !find_current_copy_id(path_, marker) &&
      !(holds_confirmed_export() && may_be_restored_since(path_, removal->second))) {
    return true;
  }
  if (task_->base_job_id().empty()) return false;
  if (!marker.job_id().empty() && marker.job_id() == task_->succeeded_attempt_id()) return true;
  // Another client may have used the same ID, so a job that the coordinator has not recognized needs the same dataset.
  const std::string& requested_job_id = marker.requested_job_id().empty() ? marker.job_id() : marker.requested_job_id();
  return requested_job_id == task_->base_job_id() && marker.dataset() == task_->dataset();
}

bool ExportDirectory::may_remove(bool may_be_restored) const {
  const std::optional<CurrentMarker> current = find_current_marker(path_);
  if (!current || current->is_foreign()) return false;
  const std::optional<pb::ExportMarker> confirmed = find_confirmed_marker();
  if (!confirmed) return true;
  if (std::ranges::count(task_->inspected_export_ids(), get_export_id(*confirmed)) == 0) return false;
  const std::optional<std::uint64_t> copy_id = find_current_copy_id(path_, *confirmed);
  const bool may_be_copy = may_be_restored ||
                           (copy_id && std::ranges::count(task_->inspected_copy_ids(), *copy_id) == 0) ||
                           std::ranges::count(task_->removed_part_ids(), get_export_part_id(*confirmed)) > 0;
  if (may_be_copy) {
    spdlog::warn("export_kept path={} job_id={} reason={}", quote_log_value(path_.string()), task_->marker().job_id(),
                 quote_log_value("it may be a restored copy; another unexport removes it"));
  }
  return !may_be_copy;
}

// The marker is read first, because a worker that shares the directory removes it last.
ExportDirectory::Entries ExportDirectory::list_entries() const {
  const std::optional<CurrentMarker> marker = find_current_marker(path_);
  Entries entries;
  for (std::string& name : list_names(path_)) {
    if ((name.starts_with('_') && name != "_temporary") || name.starts_with('.')) continue;
    const mode_t type = io::get_entry_type(path_ / name);
    if (type == 0) continue;
    const bool is_exported = type == S_IFREG && marker && marker->owns_file(name);
    (is_exported ? entries.exported_names : entries.foreign_names).push_back(std::move(name));
  }
  return entries;
}

void ExportDirectory::refuse_foreign_name(const std::string& name) const {
  throw RefusedError("export directory {} is not empty: it holds {:?}", path_.string(), name);
}

pb::DatasetTaskResult ExportDirectory::inspect() const {
  const Entries entries = list_entries();
  if (const std::optional<CurrentMarker> marker = find_current_marker(path_); marker && marker->is_foreign()) {
    throw RefusedError("export directory {} already holds {} export of another program: it has {}", path_.string(),
                       marker->is_complete() ? "a completed" : "an unfinished", marker->name);
  }
  pb::DatasetTaskResult result;
  if (const std::optional<pb::ExportMarker> marker = find_confirmed_marker()) {
    if (!may_replace(*marker)) {
      throw RefusedError("export directory {} already holds a completed export; --replace replaces it", path_.string());
    }
    if (std::ranges::count(task_->later_job_ids(), marker->job_id()) > 0) {
      throw RefusedError("export directory {} holds the export of job {}, which was submitted after this job",
                         path_.string(), marker->job_id());
    }
    result.add_export_ids(get_export_id(*marker));
    result.add_export_part_ids(get_export_part_id(*marker));
    if (const auto ctime_ms = find_marker_ctime_ms(path_)) result.add_export_marker_ctimes_ms(*ctime_ms);
    if (const auto copy_id = find_current_copy_id(path_, *marker)) {
      result.add_export_copy_ids(*copy_id);
      if (std::ranges::count(task_->inspected_copy_ids(), *copy_id) == 0)
        result.add_uninspected_copy_export_ids(get_export_id(*marker));
    } else {
      result.add_export_original_ids(get_export_id(*marker));
    }
  }
  if (task_->mode() != pb::ExportTask::unexport && !entries.foreign_names.empty()) {
    refuse_foreign_name(entries.foreign_names.front());
  }
  for (const std::string& name : entries.exported_names) {
    if (const std::optional<pb::ImportedFile> file = describe_file(path_ / name)) *result.add_export_files() = *file;
  }
  return result;
}

pb::DatasetTaskResult ExportDirectory::list_completed_files() const {
  const std::optional<pb::ImportedFile> marker_file = describe_file(path_ / kCompleteMarkerName);
  const std::optional<pb::ExportMarker> marker = read_marker(path_ / kCompleteMarkerName);
  pb::DatasetTaskResult result;
  if (!marker_file || !marker || marker->job_id() != task_->marker().job_id()) return result;
  result.set_export_record_size(marker->record_size());
  if (!has_original_mtimes(path_, *marker)) return result;
  for (const std::string& name : marker->file_names()) {
    const std::optional<pb::ImportedFile> file = describe_file(path_ / name);
    if (file && file->mtime_ns() <= marker_file->mtime_ns()) *result.add_export_files() = *file;
  }
  return result;
}

std::uint64_t ExportDirectory::count_reclaimable_bytes() const {
  std::uint64_t byte_count = 0;
  const auto add_files = [&](const fs::path& directory, const std::vector<std::string>& names) {
    for (const std::string& name : names)
      byte_count += describe_file(directory / name).value_or(pb::ImportedFile()).size();
  };
  if (!find_confirmed_marker()) add_files(path_, list_entries().exported_names);
  for (const std::string& name : list_names(path_)) {
    if (parse_staging_name(name) && io::get_entry_type(path_ / name) == S_IFDIR) {
      add_files(path_ / name, list_names(path_ / name));
    }
  }
  return byte_count;
}

std::optional<std::uint64_t> ExportDirectory::hash_contents() const {
  std::string names;
  for (const std::string& name : list_names(path_)) {
    if (is_export_file_name(name) || parse_staging_name(name) || parse_backup_name(name)) names += name;
  }
  if (names.empty()) return std::nullopt;
  return compute_fingerprint(names + io::try_read_small_file(path_ / kCompleteMarkerName));
}

bool ExportDirectory::has_later_claim() const {
  return std::ranges::any_of(list_names(path_), [this](const std::string& name) {
    return parse_staging_name(name) > task_->marker().attempt();
  });
}

bool ExportDirectory::has_later_marker() const {
  const std::uint64_t attempt = task_->marker().attempt();
  const auto read_attempt = [&](const char* name) {
    return read_marker(path_ / name).value_or(pb::ExportMarker()).attempt();
  };
  return read_attempt(kIncompleteMarkerName) > attempt || read_attempt(kCompleteMarkerName) >= attempt;
}

// A later attempt has a staging directory until it has written its marker, so the names are read first.
void ExportDirectory::check_attempt() const {
  if (!has_later_claim() && !has_later_marker()) return;
  throw SupersededError("export directory {} has been used since attempt={}", path_.string(),
                        task_->marker().attempt());
}

bool ExportDirectory::is_permanently_superseded() const {
  return !has_later_claim() && list_backup_names().empty() && has_later_marker();
}

void ExportDirectory::claim(const std::stop_token& stop) const {
  const bool was_present = io::is_present(path_);
  try {
    claim_and_run([&] {
      // The cleanup starts after the cancellation, and may have looked for this claim before it existed.
      throw_if_cancelled(stop);
      inspect();
      if (!holds_confirmed_export()) mark_incomplete();
    });
  } catch (const CancelledError&) {
    if (!was_present) io::get_file_system().rmdir(path_);
    throw;
  }
}

// Each attempt creates its staging directory before it looks for others. So of two attempts, either the earlier one
// sees the later and gives up, or the later one sees the earlier and removes its claim.
void ExportDirectory::claim_and_run(const std::function<void()>& action) const {
  check_attempt();
  make_export_directories(path_);
  try {
    io::make_directory(staging_path_);
  } catch (const io::NoSpaceError&) {
    // Their names are never used again, so this needs no claim.
    for (const std::string& name : list_earlier_staging_names()) io::remove_tree(path_ / name);
    io::make_directory(staging_path_);
  }
  try {
    if (io::get_entry_type(staging_path_) == S_IFLNK) refuse_foreign_name(staging_path_.filename());
    check_attempt();
    // Before a refusal, since a replacement that has failed leaves its staged files beside the completed export.
    for (const std::string& name : list_earlier_staging_names()) remove_entry(name);
    action();
  } catch (const std::exception&) {
    release();
    throw;
  }
}

void ExportDirectory::mark_incomplete() const {
  pb::ExportMarker marker = task_->marker();
  for (const std::string& name : list_entries().foreign_names) {
    if (is_export_file_name(name)) marker.mutable_foreign_files()->add_names(name);
  }
  write_marker(kIncompleteMarkerName, marker);
  remove_entry(kCompleteMarkerName);
  io::sync_directory(path_);
}

// Workers that share a directory may all find its marker gone, so each removes the files.
void ExportDirectory::retire() const {
  // A consumer would take such a file for a part of the new export.
  for (const std::string& name : list_entries().foreign_names) {
    if (is_export_file_name(name)) refuse_foreign_name(name);
  }
  if (holds_confirmed_export()) create_backup();
  mark_incomplete();
  remove_files();
  io::sync_directory(path_);
  io::make_directory(staging_path_ / kRetirementTokenName);
}

std::vector<std::string> ExportDirectory::list_earlier_staging_names() const {
  std::vector<std::string> names = list_names(path_);
  std::erase_if(names, [this](const std::string& name) {
    return parse_staging_name(name).value_or(UINT64_MAX) >= task_->marker().attempt();
  });
  return names;
}

std::vector<std::string> ExportDirectory::list_backup_names() const {
  std::vector<std::string> names = list_names(path_);
  std::erase_if(names, [this](const std::string& name) {
    return !parse_backup_name(name) || io::get_entry_type(path_ / name) != S_IFDIR;
  });
  return names;
}

void ExportDirectory::create_backup() const {
  const std::string backup_name = make_backup_name(task_->marker().attempt());
  const fs::path staged_path = staging_path_ / backup_name;
  try {
    io::make_directory(staged_path);
    // _SUCCESS is removed before the files, so its link proves that the list was complete.
    for (const std::string& name : list_entries().exported_names) link_file(path_, staged_path, name);
    link_file(path_, staged_path, kCompleteMarkerName);
    io::sync_directory(staged_path);
    publish_file(backup_name);
  } catch (const IoError&) {
    // Another worker that shares the directory may have created the backup, and be removing the files.
    if (!io::is_present(path_ / backup_name)) throw;
  }
  io::sync_directory(path_);
}

void ExportDirectory::restore_latest_backup() const {
  // A worker that shares the directory would take the restored files for those of the job. One that has lost its claim
  // fails, and repeats the step.
  for (const std::string& name : list_names(path_)) {
    if (parse_staging_name(name) == task_->marker().attempt() && name != staging_path_.filename()) remove_entry(name);
  }
  const std::vector<std::string> backup_names = list_backup_names();
  if (!backup_names.empty() && !holds_confirmed_export()) {
    const fs::path backup_path = path_ / backup_names.back();
    const auto restore_file = [&](const std::string& name) {
      // An interrupted revocation has had the same staging directory.
      io::remove_file(staging_path_ / name);
      link_file(backup_path, staging_path_, name);
      publish_file(name);
    };
    try {
      mark_incomplete();
    } catch (const io::NoSpaceError&) {
      // The failed attempt's own _INCOMPLETE covers the same files.
      if (io::is_present(path_ / kCompleteMarkerName) || !io::is_present(path_ / kIncompleteMarkerName)) throw;
    }
    remove_files();
    for (const std::string& name : list_names(backup_path)) {
      if (is_export_file_name(name) && io::get_entry_type(backup_path / name) == S_IFREG) restore_file(name);
    }
    io::sync_directory(path_);
    restore_file(kCompleteMarkerName);
  }
  remove_incomplete_marker();
  io::sync_directory(path_);
  for (const std::string& name : backup_names) remove_entry(name);
}

void ExportDirectory::revoke() const {
  // The ledger repeats the task of a worker that was lost, or whose call has timed out, under the same attempt.
  const StagingLock lock(staging_path_);
  claim_and_run([this] {
    if (!list_backup_names().empty()) return restore_latest_backup();
    // The _SUCCESS of a failed job would hide earlier exports from readers, so foreign files must not keep it.
    if (holds_confirmed_export() || !may_remove(/*may_be_restored=*/false)) return;
    mark_incomplete();
    remove_files();
    // The export that stays in the other directories must not look unfinished.
    if (!task_->inspected_export_ids().empty()) remove_incomplete_marker();
  });
  release();
}

void ExportDirectory::remove() const {
  // The job has completed this directory, but the worker has skipped it or another one.
  const std::optional<pb::ExportMarker> marker = read_marker(path_ / kCompleteMarkerName);
  if (marker && marker->attempt() == task_->marker().attempt()) {
    remove_backups();
    if (is_claimed()) release();
    return;
  }
  // Before the claim, which changes the ctime if it removes an earlier attempt's link.
  const bool may_be_restored = task_->has_max_marker_ctime_ms() && marker && is_confirmed(*marker) &&
                               may_be_restored_since(path_, task_->max_marker_ctime_ms());
  const auto remove_export = [&] {
    if (!may_remove(may_be_restored)) return;
    for (const std::string& name : list_backup_names()) remove_entry(name);
    mark_incomplete();
    remove_files();
    remove_incomplete_marker();
  };
  while (true) {
    try {
      claim_and_run(remove_export);
      return release();
    } catch (const io::NoSpaceError&) {
      if (!free_space(may_be_restored)) return;
    }
  }
}

bool ExportDirectory::free_space(bool may_be_restored) const {
  check_attempt();
  if (!may_remove(may_be_restored)) return false;
  remove_backups();
  const std::vector<std::string> names = list_entries().exported_names;
  check_attempt();
  if (io::is_present(path_ / kCompleteMarkerName)) {
    io::rename_path(path_ / kCompleteMarkerName, path_ / kIncompleteMarkerName);
  } else {
    io::remove_file(path_ / (names.empty() ? kIncompleteMarkerName : names.front()));
  }
  io::sync_directory(path_);
  return true;
}

void ExportDirectory::remove_backups() const {
  for (const std::string& name : list_backup_names()) {
    if (parse_backup_name(name) > task_->marker().attempt()) return;
    io::remove_tree(path_ / name);
    io::sync_directory(path_);
  }
}

void ExportDirectory::remove_files() const {
  for (const std::string& name : list_entries().exported_names) remove_entry(name);
}

void ExportDirectory::publish_file(const std::string& name) const {
  io::rename_path(staging_path_ / name, path_ / name);
}

pb::DatasetTaskResult ExportDirectory::complete() const {
  pb::ExportMarker marker = task_->marker();
  for (const std::string& name : list_entries().exported_names) marker.add_file_names(name);
  *marker.mutable_identity() = read_export_identity(path_, marker);
  write_marker(kCompleteMarkerName, marker);
  remove_entry(kIncompleteMarkerName);
  release();
  pb::DatasetTaskResult result;
  result.add_export_ids(get_export_id(marker));
  if (const auto ctime_ms = find_marker_ctime_ms(path_)) result.add_export_marker_ctimes_ms(*ctime_ms);
  if (!marker.file_names().empty()) result.add_export_part_ids(get_export_part_id(marker));
  return result;
}

void ExportDirectory::remove_incomplete_marker() const {
  io::sync_directory(path_);
  remove_entry(kIncompleteMarkerName);
}

void ExportDirectory::release() const {
  io::remove_tree(staging_path_);
  io::sync_directory(path_);
}

void ExportDirectory::write_marker(const std::string& name, const pb::ExportMarker& marker) const {
  io::write_file_atomically(staging_path_ / name, format_json(marker) + "\n");
  add_group_permissions(staging_path_ / name, S_IRGRP);
  publish_file(name);
  io::sync_directory(path_);
}

void ExportDirectory::remove_entry(const std::string& name) const {
  const fs::path removed_path = staging_path_ / ("removed-" + format_id(generate_random_id()));
  if (io::get_file_system().rename(path_ / name, removed_path) != 0) {
    const int error_number = errno;
    if (error_number == ENOENT && is_claimed()) return;
    io::throw_io_error(error_number, "cannot remove " + (path_ / name).string());
  }
  try {
    io::remove_tree(removed_path);
  } catch (const IoError&) {
    // A stale task may be changing its files. Whatever remains goes with the staging directory.
  }
}

}  // namespace pipesort::worker
