#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "proto/dataset_tasks.pb.h"
#include "util/error.h"
#include "worker/tasks/root_paths.h"

namespace pipesort::worker {

// A later attempt has used the export directory, or this one has been completed.
using SupersededError = CodedError<ErrorCode::kCancelled, struct SupersededErrorTag>;

// Returns `directory` below each of `usable_roots`, or itself if it is absolute and lies below one of them. Throws
// InvalidInputError if a result would lie outside all `roots`.
PathList resolve_export_directories(const std::filesystem::path& directory, const PathList& roots,
                                    const PathList& usable_roots);

// Returns the directories that an unexport selects, if `directory` is its directory below one root. Follows no symbolic
// link. Throws IoError.
PathList find_exports(const std::filesystem::path& directory, const pb::ExportTask& task);

// One export directory, as one worker uses it in one attempt. Several workers may use the same directory at once.
//
// An attempt *claims* the directory by creating a staging directory in it. It makes every other change, deletions
// included, by a rename into or out of that staging directory, and a later attempt first removes it. So a stale task
// changes nothing, between whichever two system calls it was paused.
//
// A replacement keeps the old export as a *backup*, a hidden directory of hard links, until its job has ended.
//
// Methods throw IoError if a system call fails, which includes a lost claim.
class ExportDirectory {
 public:
  // `task` must outlive the object.
  ExportDirectory(std::filesystem::path path, const pb::ExportTask& task, const std::string& worker);

  const std::filesystem::path& get_path() const { return path_; }
  const std::filesystem::path& get_staging_path() const { return staging_path_; }
  bool is_claimed() const;
  bool has_complete_marker() const;
  // Whether a later attempt has replaced the contents, and no failure of its job can bring them back.
  bool is_permanently_superseded() const;

  // Lists the files that the attempt would replace. Throws RefusedError if the directory holds foreign files, or a
  // completed export that the task may not replace. Changes nothing.
  pb::DatasetTaskResult inspect() const;
  // Lists the unmodified files of the export that the task's job has completed. Changes nothing.
  pb::DatasetTaskResult list_completed_files() const;
  // Returns a hash of the marker and the names, or nothing if the directory holds no records, staged or published.
  std::optional<std::uint64_t> hash_contents() const;

  // Creates and claims the directory, and replaces _SUCCESS with _INCOMPLETE, unless the task is to keep that export
  // for now. Throws SupersededError and RefusedError.
  void claim() const;
  // Whether the directory holds a completed export that stays until retire().
  bool keeps_completed_export() const;
  // Turns the completed export, if there is one, into a backup, and leaves _INCOMPLETE.
  void retire() const;
  // Removes the files of earlier attempts.
  void remove_files() const;
  // Moves a file out of the staging directory. The caller syncs the directory.
  void publish_file(const std::string& name) const;
  // Replaces _INCOMPLETE with the task's marker, which gets the directory's file names, and releases the claim.
  void complete() const;
  // Removes _INCOMPLETE, and releases the claim.
  void abandon() const;
  // Cleans up after a job that has not succeeded, under a claim of its own. Restores the latest backup, or else leaves
  // only _INCOMPLETE. Throws like claim().
  void revoke() const;
  // Removes the backups of this and earlier attempts. Needs no claim, because the caller's job has made them obsolete.
  void remove_backups() const;

 private:
  // Claims the directory and calls `action`. An exception releases the claim.
  void claim_and_run(const std::function<void()>& action) const;
  void release() const;
  // Replaces _SUCCESS with _INCOMPLETE.
  void mark_incomplete() const;
  // Makes all earlier changes durable first.
  void remove_incomplete_marker() const;
  // In ascending order of their attempts.
  std::vector<std::string> list_backup_names() const;
  void create_backup() const;
  void restore_latest_backup() const;
  // Whether it has _SUCCESS of a job that is not among the task's unsuccessful ones.
  bool holds_confirmed_export() const;
  // Whether it has either marker.
  bool holds_export() const;
  bool may_replace(const pb::ExportMarker& marker) const;
  bool has_later_claim() const;
  bool has_later_marker() const;
  void check_attempt() const;
  void write_marker(const std::string& name, const pb::ExportMarker& marker) const;
  // Ignores a missing entry.
  void remove_entry(const std::string& name) const;

  std::filesystem::path path_;
  const pb::ExportTask* task_;
  std::filesystem::path staging_path_;
};

}  // namespace pipesort::worker
