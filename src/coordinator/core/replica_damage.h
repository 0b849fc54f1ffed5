#pragma once

#include "coordinator/core/worker_table.h"
#include "proto/catalog.pb.h"

namespace pipesort::coordinator {

// Maintains the marks of missing and corrupt replicas in each WorkerInfo.
class ReplicaDamage {
 public:
  explicit ReplicaDamage(WorkerTable& table) : table_(table) {}

  // Ignores an unknown worker.
  void set_replica_bad(const std::string& name, std::uint64_t file_id, bool is_bad);
  // Marks the replica bad, and adds the ranges to its known ones. Returns whether this is its first report to this
  // leader.
  bool record_damage(const std::string& name, const pb::DamagedFile& file);
  // Records why an imported replica that is marked bad cannot be read. The worker must be known.
  void record_import_failure(const std::string& name, const pb::FileResult& result);
  // For a restart, before which an operator may have repaired the disks. The inventory decides about damaged files.
  void clear_read_failures(const std::string& name);

  void load_record(const pb::WorkerRecord& record);
  void fill_record(pb::WorkerRecord& record) const;

 private:
  WorkerTable& table_;
  // Worker and file ID of the damage in the catalog that has not been reported to this leader.
  std::set<std::pair<std::string, std::uint64_t>> unreported_files_;
};

}  // namespace pipesort::coordinator
