#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/health/cluster_view.h"

// A small job costs a running sort seeks and connections on each of its workers, so it uses few of them.
namespace pipesort::coordinator {

// Returns the smallest memory reserve among the live workers, or zero if there is none.
std::size_t find_common_reserve_bytes(const WorkerMap& workers);

struct WorkerNeed {
  std::uint64_t byte_count = 0;
  std::uint32_t replica_count = 1;
  bool has_parity = false;
  // They are chosen first.
  std::set<std::string> preferred_workers = {};
  // Orders the others, so that jobs spread over the cluster.
  std::uint64_t seed = 0;
};

// Returns the `candidates` that a job can leave out, because the others have enough failure domains for its protection,
// and get few enough bytes each. It is empty in a cluster without a memory reserve, where jobs take turns.
std::set<std::string> list_unneeded_workers(const WorkerMap& workers, std::vector<const WorkerInfo*> candidates,
                                            const WorkerNeed& need);

// The same among the workers that accept data, for a new dataset with the ID and the protection of `header`.
std::set<std::string> list_unneeded_workers(const WorkerMap& workers, const pb::DatasetHeader& header,
                                            std::uint64_t byte_count);

}  // namespace pipesort::coordinator
