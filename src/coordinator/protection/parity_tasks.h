#pragma once

#include <cmath>

#include "coordinator/protection/replica_tasks.h"
#include "storage/files/storage_context.h"
#include "storage/parity/index.h"

// Plans the tasks that read the parity groups of a published dataset.
namespace pipesort::coordinator {

// The other columns of a file are on about this many workers, whose disks more rebuilders would only wait for.
inline constexpr std::uint64_t kMaxRebuildShareCount = 16;

// Adds the addresses of the live workers that hold files of `sources`.
void add_source_addresses(storage::WorkerAddresses& addresses, const WorkerMap& workers, const pb::Manifest& sources);

// Like plan_copies(), for a dataset with parity: rebuilds the data files that have no usable
// replica, and under DrainPolicy::kVacate copies the data files and parity files that are only on draining workers. A
// file goes to a failure domain that holds no other column of its groups, if there is one. All workers share the
// rebuilding, whichever the targets are. Under DrainPolicy::kVacate, a partition of a dataset with a group_prefix stays
// on one worker even where that has other columns.
//
// With `generate_write_id`, several workers share each file if there are few. Their success does not prove that the
// target has kept all parts, so the caller must confirm those files.
//
// The worker that has the rest of a partition is preferred until its disks have `max_home_seconds` of writes.
CopyPlan plan_rebuilds(const storage::ParityIndex& index, const WorkerMap& workers,
                       const std::set<std::string>& avoided_workers, DrainPolicy policy = DrainPolicy::kVacate,
                       const std::function<std::uint64_t()>& generate_write_id = {},
                       const DiskIdSet& avoided_disks = {}, const std::set<std::uint64_t>& excluded_file_ids = {},
                       double max_home_seconds = HUGE_VAL);

// Returns the manifest without the columns of data files that have no usable replica. Its groups have the tolerances
// that rebuilding those files in further domains would give them. It is for planning only.
pb::Manifest remove_lost_columns(const storage::ParityIndex& index, const WorkerMap& workers);

struct ScrubPlan {
  TaskSpecs specs;
  std::uint64_t byte_count = 0;
};

// Compares each group whose files are all usable with its data, on the holder of its first parity file.
ScrubPlan plan_parity_scrubs(const storage::ParityIndex& index, const WorkerMap& workers);

}  // namespace pipesort::coordinator
