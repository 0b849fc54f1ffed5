#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "proto/dataset_tasks.pb.h"
#include "util/error.h"

namespace pipesort::worker {

// A later attempt has used the export directory, or this one has been completed.
using SupersededError = CodedError<ErrorCode::kCancelled, struct SupersededErrorTag>;

// One export directory, as one worker uses it in one attempt. Several workers may use the same directory at once.
//
// An attempt *claims* the directory by creating a staging directory in it. It makes every other change, deletions
// included, by a rename into or out of that staging directory, and a later attempt first removes it. So a stale task
// changes nothing, between whichever two system calls it was paused.
//
// An attempt keeps the confirmed export that it replaces as a *backup*, a hidden directory of hard links, until its job
// has ended.
//
// Methods throw IoError if a system call fails, which includes a lost claim.
class ExportDirectory {
 public:
  // `task` must outlive the object.
  ExportDirectory(std::filesystem::path path, const pb::ExportTask& task, const std::string& worker);

  const std::filesystem::path& get_path() const { return path_; }
  const std::filesystem::path& get_staging_path() const { return staging_path_; }
  // Whether calls need an io::ScopedSymlinkRefusal, because the resolved path was checked against a token's prefixes.
  bool refuses_symlinks() const { return !task_->path_prefixes().empty(); }
  bool is_claimed() const;
  // Whether retire() has ended under the current claim, so that no file of another attempt is left or can come back.
  bool is_retired() const;
  // Whether it has the _SUCCESS of an attempt that is not among the task's unsuccessful ones.
  bool holds_confirmed_export() const;
  // Whether a later attempt has replaced the contents, and no failure of its job can bring them back.
  bool is_permanently_superseded() const;

  // Lists the files and the confirmed export that the attempt would replace. Throws RefusedError if the directory holds
  // foreign files, or a completed export that the task may not replace. Changes nothing.
  pb::DatasetTaskResult inspect() const;
  // Lists the unmodified files of the export that the task's job has completed. Changes nothing.
  pb::DatasetTaskResult list_completed_files() const;
  // Returns the size of the files of unsuccessful attempts, which an attempt removes before it writes.
  std::uint64_t count_reclaimable_bytes() const;
  // Returns a hash of the marker and the names, or nothing if the directory holds no records, staged or published.
  std::optional<std::uint64_t> hash_contents() const;

  // Creates and claims the directory, and writes _INCOMPLETE unless it holds a confirmed export. Throws
  // SupersededError, RefusedError and CancelledError.
  void claim(const std::stop_token& stop = {}) const;
  // Turns the confirmed export, if there is one, into a backup, and leaves _INCOMPLETE. Throws RefusedError.
  void retire() const;
  // Removes the files that the current marker owns.
  void remove_files() const;
  // Moves a file out of the staging directory. The caller syncs the directory.
  void publish_file(const std::string& name) const;
  // Replaces _INCOMPLETE with the task's marker, which gets the directory's file names, and releases the claim.
  // Returns its part ID, unless it has no files.
  pb::DatasetTaskResult complete() const;
  // Removes an export that is unconfirmed, or that the task's job has inspected, under a claim of its own. Needs no
  // free space. Throws SupersededError.
  void remove() const;
  // Cleans up after a job that has not succeeded, under a claim of its own. Restores the latest backup, or else removes
  // the files of an unconfirmed export. Throws SupersededError.
  void revoke() const;
  // Removes the backups of this and earlier attempts. Needs no claim, because the caller's job has made them obsolete.
  void remove_backups() const;

 private:
  // The sorted names that do not begin with '_' or '.', and _temporary, in which Hadoop and Spark write.
  struct Entries {
    std::vector<std::string> exported_names;
    std::vector<std::string> foreign_names;
  };

  Entries list_entries() const;
  [[noreturn]] void refuse_foreign_name(const std::string& name) const;
  // Takes one step of remove() without a claim, for which there is no space. Returns false if none is left.
  bool free_space(bool may_be_restored) const;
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
  bool is_confirmed(const pb::ExportMarker& complete_marker) const;
  // Returns the _SUCCESS of the confirmed export, which may be in the latest backup.
  std::optional<pb::ExportMarker> find_confirmed_marker() const;
  // `may_be_restored` keeps a confirmed export that has the identity of the inspected one.
  bool may_remove(bool may_be_restored) const;
  std::vector<std::string> list_earlier_staging_names() const;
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
