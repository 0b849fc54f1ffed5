#pragma once

#include <optional>

#include "storage/file_writer.h"
#include "storage/partition/key_index.h"

namespace pipesort::storage {

// Returns the size of a worker's writes to an index file.
std::size_t choose_index_buffer_bytes(const StorageContext& context);

// Writes the key indexes of consecutive partitions to local disks while their records are produced. A failed disk costs
// only that index its replica. Not thread-safe.
class KeyIndexWriter {
 public:
  // The record count of `output` is the expected one of all partitions, and its file ID is not used.
  KeyIndexWriter(StorageContext context, const DataFileInfo& output, std::vector<record::KeyField> fields);

  // Takes the next records, without waiting.
  void add_records(Bytes records);

  // Starts to sync the partition's last index, without waiting. Further records belong to the next partition.
  void end_partition();
  // Waits for all syncs, and adds the indexes to the ended `partitions`. Throws CancelledError.
  void finish(std::span<pb::Partition> partitions, const std::stop_token& stop);

 private:
  struct IndexFile {
    std::size_t partition_index = 0;
    pb::KeyIndex index;
    // Null until the first write, and if no disk has space.
    std::unique_ptr<FileWriter> writer;
    bool has_chosen_disk = false;
  };

  void write_bytes(Buffer bytes);
  void end_index();

  const StorageContext context_;
  const DataFileInfo output_;
  const std::vector<record::KeyField> fields_;
  std::size_t partition_index_ = 0;
  // Of that partition.
  std::uint64_t record_count_ = 0;
  std::vector<IndexFile> files_;
  // Of the last file, while that is open.
  std::optional<KeyIndexEncoder> encoder_;
};

}  // namespace pipesort::storage
