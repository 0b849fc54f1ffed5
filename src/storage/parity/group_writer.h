#pragma once

#include <memory>
#include <vector>

#include "storage/file_writer.h"

namespace pipesort::storage {

// A unit of a data file.
struct UnitId {
  std::uint64_t file_id = 0;
  std::uint32_t unit_index = 0;
};

// Appends rows to the parity files of one group, and lists their units. drop_worker() and has_failed_file() are
// thread-safe; the other methods belong to one thread at a time.
class ParityGroupWriter {
 public:
  // `targets` has the disk of each parity file. Does not block.
  ParityGroupWriter(const StorageContext& context, std::uint64_t dataset_id, std::size_t record_size,
                    std::size_t column_count, const std::vector<ReplicaTarget>& targets);

  std::size_t get_file_count() const { return writers_.size(); }

  // Queues a row without waiting. `units` has an entry for each column, and `parity` one for each parity file.
  void append_row(const std::vector<std::optional<UnitId>>& units, std::vector<Buffer> parity);

  // Returns the current rate of the slowest disk that has reported one, or zero if a row would lack a parity file.
  double get_bytes_per_second() const;

  bool has_failed_file() const;
  void drop_worker(const std::string& worker);

  // Starts to sync the files, without waiting.
  void start_finish();

  // Requires start_finish(). Returns the group, in which a parity file that could not be synced has no replica, or
  // nothing if it has no row or no synced file. Throws CancelledError.
  std::optional<pb::ParityGroup> finish(const std::stop_token& stop);

 private:
  const StorageContext context_;
  const std::vector<ReplicaTarget> targets_;
  const std::size_t record_size_;
  std::vector<std::unique_ptr<FileWriter>> writers_;
  pb::ParityGroup group_;
  std::uint64_t file_size_ = 0;
};

}  // namespace pipesort::storage
