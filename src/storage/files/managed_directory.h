#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "io/disk/disk.h"
#include "proto/control.pb.h"
#include "storage/files/damage_log.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/thread_pool.h"

namespace pipesort::storage {

struct OpenReplica {
  std::shared_ptr<io::File> data;
  // Null unless they were requested.
  std::shared_ptr<io::File> checksums;
  std::uint64_t checksum_file_size = 0;
};

// The managed files on one disk, below DISK/data. docs/storage-format.md describes the layout. Thread-safe.
class ManagedDirectory {
 public:
  // Calls scan() if the disk is usable. An error marks the disk failed.
  explicit ManagedDirectory(io::Disk& disk);

  // Replaces the list of files and their damage by those on the disk, and deletes temporary files. It leaves out a
  // dataset whose directory cannot be read. The disk must not be in use. Blocks. Throws IoError.
  void scan();

  // DiskStatus.scan_failure shows an error of scan() or of a deletion for as long as the dataset's directory exists.
  void record_failure(std::uint64_t dataset_id, const Error& error);
  bool has_failure() const;
  // Forgets the failures of the directories that no longer exist. Blocks. Ignores errors.
  void recheck_failures();

  io::Disk& get_disk() const { return disk_; }
  // Threads for calls of commit_file().
  ThreadPool& get_commit_threads() { return commit_threads_; }

  // Returns the datasets, without disk_index, and with the complete files that are not known to be corrupt.
  std::vector<pb::StoredDataset> list_datasets() const;
  // The same for the datasets that have gained a file or the published marker since the previous call.
  std::vector<pb::StoredDataset> take_changed_datasets();
  bool is_published(std::uint64_t dataset_id) const;
  // Returns whether the dataset has been deleted since the process started, and since forget_deletions().
  bool is_deleted(std::uint64_t dataset_id) const;
  void forget_deletions();

  // Returns whether the disk has the complete file, damaged or not, and no pending discard will delete it.
  bool contains_file(std::uint64_t dataset_id, std::uint64_t file_id) const;

  // Identifies the current copy of a file, which a repair can replace. Returns nothing unless the disk has the file.
  std::optional<Clock::time_point> find_commit_time(std::uint64_t dataset_id, std::uint64_t file_id) const;

  // Opens a complete file without blocking, and fills `result` if `callback` gets no error. That is a CorruptionError
  // if the file has vanished, cannot be opened on a working disk, or does not have `expected_size` bytes.
  void start_opening(std::uint64_t dataset_id, std::uint64_t file_id, std::uint64_t expected_size, bool needs_checksums,
                     std::shared_ptr<OpenReplica> result, io::DiskCallback callback) const;

  // Returns whether an open has failed for lack of descriptors or memory since the previous call.
  bool take_resource_failure() { return has_resource_failure_->exchange(false); }

  // Writing a file again removes it from the log.
  DamageLog& get_damage_log() { return damage_log_; }
  // These change the log, and store the entry of a managed file beside it in the background. They do not block.
  void record_damage(std::uint64_t dataset_id, std::uint64_t file_id, std::uint64_t start = 0,
                     std::uint64_t end = UINT64_MAX);
  void clear_damage(std::uint64_t dataset_id, std::uint64_t file_id);

  // Durably turns two fully written anonymous files into a complete file, replacing an earlier copy. Blocks.
  // Throws RefusedError if the dataset has been deleted, IoError and CancelledError.
  void commit_file(std::uint64_t dataset_id, std::uint64_t file_id, const std::shared_ptr<io::File>& data,
                   const std::shared_ptr<io::File>& checksums, const std::stop_token& stop,
                   io::StallPolicy stall_policy = io::StallPolicy::kWait);

  // Unless the published marker exists, deletes the files that were complete at `decision_time` and are not in
  // `file_ids`, and writes the marker. Blocks.
  void publish_dataset(std::uint64_t dataset_id, const std::set<std::uint64_t>& file_ids,
                       Clock::time_point decision_time, const std::stop_token& stop);

  // Between these calls, the files that `command` discards cannot be opened, so that no later leader confirms one and
  // deletes its other copies. They stay in list_datasets(). Neither call blocks.
  void add_pending_discard(const pb::DatasetCommand& command, Clock::time_point decision_time);
  void remove_pending_discard(const pb::DatasetCommand& command, Clock::time_point decision_time);

  // Deletes those of `file_ids` that have not been written since `decision_time`. Blocks.
  void discard_files(std::uint64_t dataset_id, const std::set<std::uint64_t>& file_ids,
                     Clock::time_point decision_time);

  // Deletes the files that the service created for the dataset, and refuses later commits to it. Blocks.
  void delete_dataset(std::uint64_t dataset_id, const std::stop_token& stop);

 private:
  struct Dataset {
    // By file ID.
    std::map<std::uint64_t, Clock::time_point> commit_times;
    bool is_published = false;
  };

  struct ScanResult {
    std::map<std::uint64_t, Dataset> datasets;
    std::map<std::uint64_t, pb::DamagedFile> damaged_files;
    std::map<std::uint64_t, std::string> failures;
  };

  // Requires a known dataset.
  pb::StoredDataset describe_dataset(std::uint64_t dataset_id) const REQUIRES(mutex_);
  void report_failure() REQUIRES(mutex_);
  static ScanResult scan_disk(const std::filesystem::path& disk_directory);
  static Dataset scan_dataset(const std::filesystem::path& disk_directory, std::uint64_t dataset_id,
                              std::map<std::uint64_t, pb::DamagedFile>& damaged_files);
  void start_storing_damage(std::uint64_t dataset_id, std::uint64_t file_id);
  // Writes or deletes the damage file, so that it equals the log's entry. Logs errors instead of throwing them.
  void store_damage(std::uint64_t dataset_id, std::uint64_t file_id) REQUIRES(directory_mutex_);
  bool has_file(std::uint64_t dataset_id, std::uint64_t file_id) const;
  void remove_entries(std::uint64_t dataset_id, std::uint64_t file_id) REQUIRES(directory_mutex_);
  // Deletes the selected files that were complete at `decision_time`. Requires a known dataset.
  void delete_files(std::uint64_t dataset_id, Clock::time_point decision_time,
                    const std::function<bool(std::uint64_t)>& is_selected) REQUIRES(directory_mutex_);
  // Throws RefusedError if the dataset has been deleted. The result holds while directory_mutex_ is held.
  void refuse_deleted_dataset(std::uint64_t dataset_id) const REQUIRES(directory_mutex_);
  std::filesystem::path get_directory(std::uint64_t dataset_id) const;
  std::filesystem::path get_data_path(std::uint64_t dataset_id, std::uint64_t file_id) const;
  std::filesystem::path get_checksum_path(std::uint64_t dataset_id, std::uint64_t file_id) const;

  io::Disk& disk_;
  // Orders changes of directory entries. It is taken before mutex_, and held while a call of the disk makes such a
  // change. Only the failure of the disk abandons that call, and the disk returns only after it has ended.
  Mutex directory_mutex_;
  mutable Mutex mutex_;
  // Their directory entries are synced. Changed under both mutexes, so either one suffices for reading.
  std::map<std::uint64_t, Dataset> datasets_;
  // One entry for each commit that is between its renames and the end of the directory's sync.
  std::multiset<std::uint64_t> syncing_file_ids_ GUARDED_BY(directory_mutex_);
  std::set<std::uint64_t> deleted_dataset_ids_ GUARDED_BY(mutex_);
  std::set<std::uint64_t> changed_dataset_ids_ GUARDED_BY(mutex_);
  // Error messages by dataset ID.
  std::map<std::uint64_t, std::string> failures_ GUARDED_BY(mutex_);
  // By file ID: the decision_time of its latest pending discard.
  std::map<std::uint64_t, Clock::time_point> discard_times_ GUARDED_BY(mutex_);
  DamageLog damage_log_;
  // Shared with the calls of the disk, which can outlive the object.
  const std::shared_ptr<std::atomic<bool>> has_resource_failure_ = std::make_shared<std::atomic<bool>>(false);
  // The files for which a call of store_damage() is queued.
  std::set<std::uint64_t> unstored_damage_file_ids_ GUARDED_BY(mutex_);
  ThreadPool commit_threads_{4};
};

}  // namespace pipesort::storage
