#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "proto/control.pb.h"
#include "storage/storage_context.h"

namespace pipesort {

class DiskSet;

// The data files of one worker: managed files below its disks' directories, and users' files below its import roots.
// Read with ReplicaReader or PartitionReader, and write with FileWriter or StripedPartitionWriter. Thread-safe.
class FileStore {
 public:
  // Scans the disks, and deletes the incomplete files of an earlier process. `disks` must outlive the store.
  FileStore(std::string worker_name, DiskSet& disks, const std::vector<std::filesystem::path>& import_roots);

  const std::string& get_worker_name() const { return worker_name_; }
  DiskSet& get_disks() const { return disks_; }

  // Returns the complete managed files on the usable disks.
  std::vector<pb::StoredDataset> list_datasets() const;

  // Returns normally if this worker can serve `replica` now: a managed file is complete and has the expected size on a
  // usable disk; an imported file is unchanged. Reads no records. Throws BadReplicaError and InputChangedError.
  void confirm_replica(const DataFileInfo& file, const pb::Replica& replica) const;

  // Returns a replica that refers to the regular file at `path`, with symbolic links resolved, its identity, and the
  // disk whose queue serves it. `offset` is that of the first record. Throws InvalidInputError if the file is
  // unreadable or not below an import root.
  pb::Replica describe_imported_file(const std::filesystem::path& path, std::uint64_t offset) const;

  // Carries out `command` durably on the usable disks. Blocks.
  void apply_command(const pb::DatasetCommand& command);

 private:
  const std::string worker_name_;
  DiskSet& disks_;
};

}  // namespace pipesort
