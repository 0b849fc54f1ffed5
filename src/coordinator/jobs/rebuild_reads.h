#pragma once

#include <map>
#include <vector>

#include "coordinator/core/cluster_view.h"
#include "storage/parity_sources.h"

namespace pipesort::coordinator {

// Balances the disk reads that rebuild lost files. A row with one erasure has one more column than a rebuild needs, so
// each file can skip one of its sources. Not thread-safe.
class RebuildReads {
 public:
  // `workers` must outlive the object.
  explicit RebuildReads(const WorkerMap& workers) : workers_(workers) {}

  // Adds the other columns of the rows that have a unit of the data file `file_id`.
  void add_lost_file(const storage::ParityIndex& index, std::uint64_t file_id);
  // Adds the units of the groups that have lost a parity file, which are read to be encoded again.
  void add_lost_parity(const storage::ParityIndex& index);

  // Call once, after all additions. Returns nothing if the sources fit in one ring, where their reads are equal.
  storage::SkippedWorkers choose_skipped_workers();

  // Returns the bytes that each worker reads, without those that choose_skipped_workers() has removed.
  std::map<std::string, std::uint64_t> get_worker_bytes() const;

 private:
  using DiskBytes = std::map<DiskId, double>;

  struct LostFile {
    std::uint64_t id = 0;
    // The reads that skipping each worker saves. The empty name skips none: the rows then alternate between P and Q.
    std::map<std::string, DiskBytes> savings;
    std::string skipped_worker;
  };

  DiskBytes locate_units(const storage::ParityIndex& index, const std::map<std::uint64_t, double>& unit_counts) const;
  void add_bytes(const DiskBytes& bytes, double sign);
  double estimate_gain(const DiskBytes& savings) const;

  const WorkerMap& workers_;
  std::vector<LostFile> files_;
  DiskBytes disk_bytes_;
};

}  // namespace pipesort::coordinator
