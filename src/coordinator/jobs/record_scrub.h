#pragma once

#include <set>

#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

// Returns tasks that compute the tallies of `sections`, even in partitions with is_corrupt.
TaskSpecs plan_tally_scans(const ManifestPointer& manifest, std::vector<pb::Section> sections,
                           const WorkerMap& workers);

// Returns, by the index of each partition that `outcomes` cover completely, whether its records have its tally.
std::map<std::uint32_t, bool> compare_partition_tallies(const pb::Manifest& manifest, const TaskOutcomes& outcomes);

// Compares the records of a sorted dataset with the tallies of its partitions, which stem from the sort's proof. That
// finds records whose block checksums were computed after the damage.
class RecordScrub {
 public:
  // Returns the scans of the unchecked partitions whose files all have a usable replica. Without `includes_unmarked`,
  // only those with is_corrupt or has_wrong_parity.
  TaskSpecs plan_scans(const ManifestPointer& manifest, const WorkerMap& workers, bool includes_unmarked) const;

  // Sets is_corrupt, and clears has_wrong_parity, of each partition that `outcomes` cover completely. Returns whether
  // any has changed.
  bool apply_scans(pb::Manifest& manifest, const TaskOutcomes& outcomes);

  // Sets is_corrupt of the partitions with a file of `new_replicas` (worker, file ID) that may stem from unverified
  // parity. They are unreadable until a scan has found their tally.
  void mark_rebuilt_partitions(pb::Manifest& manifest,
                               const std::vector<std::pair<std::string, std::uint64_t>>& new_replicas);

 private:
  std::set<std::uint32_t> checked_partition_indexes_;
};

// Names the corrupt partitions of a dataset, or returns an empty string.
std::string describe_corrupt_partitions(const pb::Manifest& manifest);

}  // namespace pipesort::coordinator
