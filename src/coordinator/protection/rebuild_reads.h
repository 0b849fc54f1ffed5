#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "coordinator/health/cluster_view.h"
#include "storage/parity/sources.h"

namespace pipesort::coordinator {

// Balances the disk reads that rebuild lost files. A row with one erasure has one more column than its rebuild needs,
// so it can skip a slow worker or disk, or else the busiest disk. Not thread-safe.
class RebuildReads {
 public:
  // `workers` must outlive the object.
  explicit RebuildReads(const WorkerMap& workers);

  // Adds the other columns of the rows that have a unit of the data file `file_id`. With `is_data_scanned`, the owners
  // of the data columns scan them as they serve them, so only parity is a further read.
  void add_lost_file(const storage::ParityIndex& index, std::uint64_t file_id, bool is_data_scanned = false);
  // Adds the units of the groups that have lost a parity file, which are read to be encoded again.
  void add_lost_parity(const storage::ParityIndex& index);
  // Adds other work of a disk.
  void add_bytes(const DiskId& disk, std::uint64_t byte_count);

  // Revises the choice of each row, for everything that has been added.
  storage::SkippedColumns choose_skipped_columns();

  // Returns the bytes of each worker that has any, without the columns that have been skipped.
  std::map<std::string, std::uint64_t> get_worker_bytes() const;

  // Returns the data files that have columns beside a lost unit.
  const std::set<std::uint64_t>& get_source_file_ids() const { return source_file_ids_; }

 private:
  struct Source {
    std::uint32_t disk_number = 0;
    std::uint32_t column_index = 0;
  };

  // Of a lost unit.
  struct Row {
    std::uint64_t file_id = 0;
    std::uint32_t unit_index = 0;
    std::uint64_t unit_bytes = 0;
    bool is_data_scanned = false;
    std::vector<Source> sources;
    std::optional<Source> skipped_source;
  };

  std::uint32_t find_or_add_disk(const DiskId& disk);
  // Returns nothing for a file without a usable replica.
  std::optional<std::uint32_t> find_disk_number(const storage::ParityIndex& index, std::uint64_t file_id);
  void add_row(const storage::ParityIndex& index, const pb::ParityGroup& group, int row_index, Row row);

  const WorkerMap& workers_;
  const DiskIdSet slow_disks_;
  std::vector<Row> rows_;
  std::set<std::uint64_t> source_file_ids_;
  std::map<DiskId, std::uint32_t> disk_numbers_;
  std::unordered_map<std::uint64_t, std::optional<std::uint32_t>> disk_numbers_by_file_;
  // By disk number.
  std::vector<std::uint64_t> disk_bytes_;
  std::vector<bool> is_source_slow_;
};

}  // namespace pipesort::coordinator
