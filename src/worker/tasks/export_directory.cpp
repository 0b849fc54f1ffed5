#include "worker/tasks/export_directory.h"

#include <algorithm>
#include <optional>

#include "io/file.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "storage/files/export_file_name.h"
#include "util/attempt_id.h"
#include "util/fingerprint.h"
#include "util/hex.h"
#include "util/json.h"
#include "util/random_id.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;
using storage::is_export_file_name;

constexpr const char* kIncompleteMarkerName = "_INCOMPLETE";
constexpr const char* kCompleteMarkerName = "_SUCCESS";
constexpr std::string_view kStagingPrefix = ".attempt-";
constexpr std::string_view kBackupPrefix = ".replaced-";
constexpr std::size_t kAttemptDigitCount = 16;
constexpr int kMaxSearchDepth = 32;

// Returns nothing unless `name` begins with `prefix` and an attempt.
std::optional<std::uint64_t> parse_attempt(std::string_view prefix, std::string_view name) {
  if (!name.starts_with(prefix)) return std::nullopt;
  return parse_hex_number(name.substr(prefix.size(), kAttemptDigitCount));
}

std::optional<std::uint64_t> parse_staging_name(std::string_view name) { return parse_attempt(kStagingPrefix, name); }
std::optional<std::uint64_t> parse_backup_name(std::string_view name) { return parse_attempt(kBackupPrefix, name); }

void link_file(const fs::path& source_directory, const fs::path& target_directory, const std::string& name) {
  io::File::open_for_reading(source_directory / name)->link(target_directory / name);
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

// The marker of another program has no fields.
std::optional<pb::ExportMarker> read_marker(const fs::path& path) {
  try {
    const std::optional<std::string> text = io::read_small_file_if_present(path);
    if (!text) return std::nullopt;
    return parse_json<pb::ExportMarker>(*text, UnknownFields::kIgnore);
  } catch (const InvalidInputError&) {
    return pb::ExportMarker();
  } catch (const IoError&) {
    // On NFS, the read of a file that another worker has removed fails with ESTALE.
    if (io::is_present(path)) throw;
    return std::nullopt;
  }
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

// A worker that shares the directory may be replacing either marker with the other. It writes the new one first.
constexpr std::array kMarkerSearchOrder{kIncompleteMarkerName, kCompleteMarkerName, kIncompleteMarkerName};

bool is_selected_export(const fs::path& directory, const pb::ExportTask& task) {
  for (const std::string_view name : kMarkerSearchOrder) {
    const std::optional<pb::ImportedFile> file = describe_file(directory / name);
    const std::optional<pb::ExportMarker> marker = read_marker(directory / name);
    if (!file || !marker) continue;
    // Release 0.2.0 wrote an empty _INCOMPLETE, and no attempts.
    if (name == kCompleteMarkerName && marker->format_version() == 0) return false;
    const auto unix_ms =
        marker->attempt() > 0 ? static_cast<std::int64_t>(marker->attempt()) : file->mtime_ns() / 1'000'000;
    // An interrupted removal has left its own, recent marker.
    return !task.has_max_unix_ms() || unix_ms <= task.max_unix_ms() || marker->job_id() == task.marker().job_id();
  }
  return false;
}

void add_exports(const fs::path& directory, const pb::ExportTask& task, int max_depth, PathList& directories) {
  if (io::get_entry_type(directory) != S_IFDIR) return;
  for (const std::string& name : max_depth > 0 ? list_names(directory) : std::vector<std::string>()) {
    if (!parse_staging_name(name) && !parse_backup_name(name) && !is_export_file_name(name)) {
      add_exports(directory / name, task, max_depth - 1, directories);
    }
  }
  // After its subdirectories, so that it is empty when its turn comes.
  if (is_selected_export(directory, task)) directories.push_back(directory);
}

}  // namespace

PathList find_exports(const fs::path& directory, const pb::ExportTask& task) {
  PathList directories;
  add_exports(directory, task, task.has_max_unix_ms() ? kMaxSearchDepth : 0, directories);
  return directories;
}

PathList resolve_export_directories(const fs::path& directory, const PathList& roots, const PathList& usable_roots) {
  PathList directories;
  for (const fs::path& root : usable_roots) {
    // An absolute `directory` replaces the root.
    const fs::path path = io::resolve_existing_prefix(root / directory);
    if (!is_below_roots(path, roots)) {
      throw InvalidInputError("directory={} is not below an export root of the worker, such as {}", directory.string(),
                              root.string());
    }
    if (is_below_roots(path, usable_roots) && std::ranges::count(directories, path) == 0) directories.push_back(path);
  }
  return directories;
}

ExportDirectory::ExportDirectory(fs::path path, const pb::ExportTask& task, const std::string& worker)
    : path_(std::move(path)),
      task_(&task),
      staging_path_(path_ / fmt::format("{}{}-{}", kStagingPrefix, format_id(task.marker().attempt()),
                                        format_id(compute_fingerprint(worker)))) {}

bool ExportDirectory::is_claimed() const { return io::is_accessible(staging_path_); }

bool ExportDirectory::has_complete_marker() const { return io::is_accessible(path_ / kCompleteMarkerName); }

bool ExportDirectory::keeps_completed_export() const {
  const bool is_before_retirement = task_->step() == pb::ExportTask::prepare || task_->step() == pb::ExportTask::write;
  return task_->mode() == pb::ExportTask::replace && is_before_retirement && has_complete_marker();
}

bool ExportDirectory::holds_export() const {
  return std::ranges::any_of(kMarkerSearchOrder, [this](const char* name) { return io::is_present(path_ / name); });
}

bool ExportDirectory::holds_confirmed_export() const {
  const std::optional<pb::ExportMarker> marker = read_marker(path_ / kCompleteMarkerName);
  return marker && std::ranges::count(task_->unsuccessful_job_ids(), marker->job_id()) == 0;
}

bool ExportDirectory::may_replace(const pb::ExportMarker& marker) const {
  if (std::ranges::count(task_->unsuccessful_job_ids(), marker.job_id()) > 0) return true;
  if (task_->mode() != pb::ExportTask::create)
    return task_->step() != pb::ExportTask::revoke && marker.format_version() > 0;
  return parse_attempt_number(marker.job_id(), task_->base_job_id()).has_value();
}

pb::DatasetTaskResult ExportDirectory::inspect() const {
  const std::vector<std::string> names = list_names(path_);
  const std::optional<pb::ExportMarker> marker = read_marker(path_ / kCompleteMarkerName);
  if (marker && !may_replace(*marker)) {
    throw RefusedError("export directory {} already holds a completed export{}", path_.string(),
                       marker->format_version() > 0 ? "; --replace replaces it" : " of another program");
  }
  if (task_->mode() == pb::ExportTask::create && !list_backup_names().empty()) {
    throw RefusedError("export directory {} holds the backup of a completed export; --replace replaces it",
                       path_.string());
  }
  const bool is_export = holds_export();
  pb::DatasetTaskResult result;
  for (const std::string& name : names) {
    if (name.starts_with('_') || name.starts_with('.')) continue;
    if (is_export && is_export_file_name(name)) {
      if (const std::optional<pb::ImportedFile> file = describe_file(path_ / name)) *result.add_export_files() = *file;
    } else if (task_->mode() != pb::ExportTask::unexport && io::get_entry_type(path_ / name) != 0) {
      throw RefusedError("export directory {} is not empty: it holds {:?}", path_.string(), name);
    }
  }
  return result;
}

pb::DatasetTaskResult ExportDirectory::list_completed_files() const {
  const std::optional<pb::ImportedFile> marker_file = describe_file(path_ / kCompleteMarkerName);
  const std::optional<pb::ExportMarker> marker = read_marker(path_ / kCompleteMarkerName);
  pb::DatasetTaskResult result;
  if (!marker_file || !marker || marker->job_id() != task_->marker().job_id()) return result;
  result.set_export_record_size(marker->record_size());
  for (const std::string& name : marker->file_names()) {
    const std::optional<pb::ImportedFile> file = describe_file(path_ / name);
    if (file && file->mtime_ns() <= marker_file->mtime_ns()) *result.add_export_files() = *file;
  }
  return result;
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

void ExportDirectory::claim() const {
  claim_and_run([this] {
    inspect();
    if (!keeps_completed_export()) mark_incomplete();
  });
}

// Each attempt creates its staging directory before it looks for others. So of two attempts, either the earlier one
// sees the later and gives up, or the later one sees the earlier and removes its claim.
void ExportDirectory::claim_and_run(const std::function<void()>& action) const {
  check_attempt();
  io::make_directories_durably(path_);
  io::make_directory(staging_path_);
  try {
    check_attempt();
    // Before a refusal, since a replacement that has failed leaves its staged files beside the completed export.
    for (const std::string& name : list_names(path_)) {
      if (parse_staging_name(name).value_or(UINT64_MAX) < task_->marker().attempt()) remove_entry(name);
    }
    action();
  } catch (const std::exception&) {
    release();
    throw;
  }
}

void ExportDirectory::mark_incomplete() const {
  write_marker(kIncompleteMarkerName, task_->marker());
  remove_entry(kCompleteMarkerName);
  io::sync_directory(path_);
}

// Workers that share a directory may all find its marker gone, so each removes the files.
void ExportDirectory::retire() const {
  if (holds_confirmed_export()) create_backup();
  mark_incomplete();
  remove_files();
}

std::vector<std::string> ExportDirectory::list_backup_names() const {
  std::vector<std::string> names = list_names(path_);
  std::erase_if(names, [](const std::string& name) { return !parse_backup_name(name); });
  return names;
}

void ExportDirectory::create_backup() const {
  const std::string backup_name = fmt::format("{}{}", kBackupPrefix, format_id(task_->marker().attempt()));
  const fs::path staged_path = staging_path_ / backup_name;
  try {
    io::make_directory(staged_path);
    for (const std::string& name : list_names(path_)) {
      if (name == kCompleteMarkerName || is_export_file_name(name)) link_file(path_, staged_path, name);
    }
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
    mark_incomplete();
    remove_files();
    for (const std::string& name : list_names(backup_path)) {
      if (is_export_file_name(name)) restore_file(name);
    }
    io::sync_directory(path_);
    restore_file(kCompleteMarkerName);
  }
  remove_incomplete_marker();
  io::sync_directory(path_);
  for (const std::string& name : backup_names) remove_entry(name);
}

void ExportDirectory::revoke() const {
  claim_and_run([this] {
    if (!list_backup_names().empty()) return restore_latest_backup();
    // The _SUCCESS of a failed job would hide earlier exports from readers, so foreign files must not keep it.
    if (!has_complete_marker() || holds_confirmed_export()) inspect();
    mark_incomplete();
    remove_files();
  });
  release();
}

void ExportDirectory::remove_backups() const {
  for (const std::string& name : list_backup_names()) {
    if (parse_backup_name(name) > task_->marker().attempt()) return;
    io::remove_tree(path_ / name);
    io::sync_directory(path_);
  }
}

void ExportDirectory::remove_files() const {
  for (const std::string& name : list_names(path_)) {
    if (is_export_file_name(name)) remove_entry(name);
  }
}

void ExportDirectory::publish_file(const std::string& name) const {
  io::rename_path(staging_path_ / name, path_ / name);
}

void ExportDirectory::complete() const {
  pb::ExportMarker marker = task_->marker();
  for (const std::string& name : list_names(path_)) {
    if (is_export_file_name(name)) marker.add_file_names(name);
  }
  write_marker(kCompleteMarkerName, marker);
  remove_entry(kIncompleteMarkerName);
  release();
  io::sync_directory(path_);
}

void ExportDirectory::abandon() const {
  remove_incomplete_marker();
  release();
}

void ExportDirectory::remove_incomplete_marker() const {
  io::sync_directory(path_);
  remove_entry(kIncompleteMarkerName);
}

void ExportDirectory::release() const { io::remove_tree(staging_path_); }

void ExportDirectory::write_marker(const std::string& name, const pb::ExportMarker& marker) const {
  io::write_file_atomically(staging_path_ / name, format_json(marker) + "\n");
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
