#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/disk/disk_set.h"
#include "proto/control.pb.h"
#include "storage/files/managed_directory.h"
#include "storage/files/read_observers.h"
#include "storage/files/root_calls.h"
#include "storage/files/scrub_log.h"
#include "storage/files/storage_context.h"
#include "storage/files/tmpfs_checksums.h"

namespace pipesort::storage {

// Throws IoError unless `file` has the size, mtime, ctime and inode that it had at the import.
void verify_identity(const io::File& file, const pb::ImportedFile& imported);

// Blocks. Throws InvalidInputError if the file is not below one of `roots`, and IoError, also as verify_identity().
std::shared_ptr<io::File> open_imported_file(const pb::ImportedFile& imported,
                                             const std::vector<std::filesystem::path>& roots);

// Returns whether `path` is `directory` or lies below it. Both must be absolute, with symbolic links resolved.
bool is_within_directory(const std::filesystem::path& path, const std::filesystem::path& directory);

// The data files of one worker: managed files below its disks' directories, and users' files below its import roots.
// Read with ReplicaReader or PartitionReader, and write with FileWriter or StripedPartitionWriter. Thread-safe.
class FileStore {
 public:
  // Scans the disks, and deletes the temporary files of an earlier process. `disks` must outlive the store.
  // `import_roots` must be absolute, with symbolic links resolved.
  FileStore(std::string worker_name, io::DiskSet& disks, const std::vector<std::filesystem::path>& import_roots);

  const std::string& get_worker_name() const { return worker_name_; }
  io::DiskSet& get_disks() const { return disks_; }
  const RootCalls& get_import_calls() const { return import_calls_; }
  TmpfsChecksums& get_tmpfs_checksums() { return tmpfs_checksums_; }
  ReadObservers& get_read_observers() { return read_observers_; }
  ScrubLog& get_scrub_log() { return scrub_log_; }

  // Returns the complete managed files on the usable disks.
  std::vector<pb::StoredDataset> list_datasets() const;
  // The same for the datasets that have gained a file or the published marker since the previous call.
  std::vector<pb::StoredDataset> take_changed_datasets();

  // Like the two methods of DamageLog, for all usable disks.
  std::vector<pb::DamagedFile> list_damaged_files() const;
  std::vector<pb::DamagedFile> take_newly_damaged_files();

  // Returns whether any disk has the dataset's published marker.
  bool is_published(std::uint64_t dataset_id) const;

  // Returns normally if this worker can serve `replica` now: a managed file is complete and has the expected size on a
  // usable disk; an imported file is unchanged. Reads records only for TmpfsChecksums::confirm_content(). Throws
  // BadReplicaError and CancelledError.
  void confirm_replica(const DataFileInfo& file, const pb::Replica& replica, const std::stop_token& stop = {});

  // Returns the disk from which to read `replica`. A reader's manifest may be older than a change of the disks' order,
  // so this is another disk if only that has the managed file.
  std::uint32_t locate_replica(const DataFileInfo& file, const pb::Replica& replica) const;

  // Returns a replica that refers to the regular file at `path`, with symbolic links resolved, its identity, and the
  // disk whose queue serves it. `offset` is that of the first record. Throws InvalidInputError if the file is
  // unreadable or not below an import root.
  pb::Replica describe_imported_file(const std::filesystem::path& path, std::uint64_t offset) const;

  // Returns the usable disk whose queue serves the existing `path`, which has no symbolic links: the disk that contains
  // it, or else one on its file system. Other paths, such as those on a network file system, are spread over all disks.
  // `status` is that of the file. Throws IoError if no disk is usable.
  std::uint32_t find_disk_index(const std::filesystem::path& path, const io::FileStatus& status) const;

  // Carries out `command` durably on the usable disks, or only on `disk_index`. A publish keeps the files that were
  // completed after `arrival_time`, since a later job wrote them. Blocks. Throws IoError and CancelledError.
  void apply_command(const pb::DatasetCommand& command, Clock::time_point arrival_time = Clock::now(),
                     const std::stop_token& stop = {}, std::optional<std::uint32_t> disk_index = std::nullopt);

  // Opens `replica` read-only without blocking, as ManagedDirectory::start_opening() does. For an imported file,
  // `callback` gets InvalidInputError if it is not below an import root, and IoError, also if it has changed. Throws
  // InvalidInputError if the disk index is out of range.
  void start_opening(const DataFileInfo& file, const pb::Replica& replica, bool needs_checksums,
                     std::shared_ptr<OpenReplica> result, io::DiskCallback callback) const;

  // Throws InvalidInputError if `disk_index` is out of range.
  ManagedDirectory& get_directory(std::uint32_t disk_index) const;

 private:
  // Concatenates what `list` returns for each usable disk, and sets the disk indexes.
  template <typename Entry>
  std::vector<Entry> collect_entries(const std::function<std::vector<Entry>(ManagedDirectory&)>& list) const;

  const std::string worker_name_;
  io::DiskSet& disks_;
  const RootCalls import_calls_;
  TmpfsChecksums tmpfs_checksums_{import_calls_};
  std::vector<std::unique_ptr<ManagedDirectory>> directories_;
  ReadObservers read_observers_;
  ScrubLog scrub_log_;
};

}  // namespace pipesort::storage
