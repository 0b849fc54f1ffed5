#pragma once

#include <map>
#include <set>

#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

// Unverified parity can give wrong records with valid checksums. A file with those would have the ID of the original,
// and nothing could tell the two apart. So a partition is first read through its parity, without writing anything, and
// its lost files are rebuilt only if it has its tally.
class RebuildCheck {
 public:
  // Returns the scan of the next partition, or no tasks. Each has its own, because a failed task reports no section.
  TaskSpecs plan_scan(const ManifestPointer& manifest, const WorkerMap& workers);

  // Sets has_wrong_parity of that partition, unless its scan is to be repeated. Returns whether it has changed.
  bool apply_scan(pb::Manifest& manifest, const TaskOutcomes& outcomes);

  // Returns the IDs of the files without a usable replica that must not be rebuilt.
  std::set<std::uint64_t> list_unproven_files(const pb::Manifest& manifest, const WorkerMap& workers) const;

 private:
  std::set<std::uint64_t> proven_file_ids_;
  // The scans that have not succeeded, by partition index. A wrong tally counts as kMaxAttemptCount.
  std::map<int, int> failure_counts_;
  // Of the current scan.
  int partition_index_ = 0;
  std::set<std::uint64_t> lost_file_ids_;
};

// Names the first partition with has_wrong_parity, or returns an empty string.
std::string describe_wrong_parity(const pb::Manifest& manifest);

}  // namespace pipesort::coordinator
