#pragma once

#include <set>
#include <string>

#include "coordinator/sort/sort_admission.h"

namespace pipesort::coordinator {

// Returns the slow workers that the sort's next round gives no range and no output: the slowest ones without which the
// output still gets its protection and has space. A worker that the job has avoided before counts as slow.
// `round_bytes` is the space that the latest round has taken beyond its finished ranges, which the next does not need
// again.
std::set<std::string> choose_avoided_workers(const SortParameters& parameters, const WorkerMap& workers,
                                             const SpaceLedger& ledger, const std::string& job_id,
                                             const pb::SortProgress& progress, double round_bytes = 0);

// Returns the workers that accept data, without those that a new sort would avoid.
std::vector<const WorkerInfo*> list_sort_candidates(const SortParameters& parameters, const WorkerMap& workers,
                                                    const SpaceLedger& ledger, const std::string& job_id);

// Stores the result of choose_avoided_workers() in WorkerFaults.was_slow, for plan_round().
void update_avoided_workers(JobContext& context, const SortParameters& parameters, pb::SortProgress& progress,
                            double round_bytes);

}  // namespace pipesort::coordinator
