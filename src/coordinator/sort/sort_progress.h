#pragma once

#include <span>
#include <vector>

#include "coordinator/sort/round_members.h"
#include "coordinator/sort/sort_proof.h"

namespace pipesort::coordinator {

// Moves the results of the finished round into `progress`, and clears its plan, to which `members` refers.
// Throws ProofError if the round has read other input than an earlier one.
void add_round_results(const RoundMembers& members, const SortParameters& parameters, pb::SortProgress& progress);

// Returns whether some file of the range has no usable replica.
bool is_range_unreachable(const pb::FinishedRange& finished, const WorkerMap& workers);

// Removes the finished ranges for which `is_lost` holds, and returns their number.
int remove_finished_ranges(pb::SortProgress& progress, const std::function<bool(const pb::FinishedRange&)>& is_lost);

// A member's range lies inside one unfinished range, so the rest of each truncated range needs a member of its own. If
// `receiver_count` is too small for that, removes the truncated ranges whose rest is unfinished. Returns their number.
int remove_truncated_ranges(std::size_t receiver_count, pb::SortProgress& progress);

std::vector<pb::KeyRange> list_unfinished_ranges(const pb::SortProgress& progress);
// Includes the dropped records.
std::uint64_t count_finished_records(const pb::SortProgress& progress);

// Sets the counters of fetched bytes and duplicates, and the record counts and statistics of `status.nodes`.
// `members` is null between rounds.
void fill_sort_progress(const pb::SortProgress& progress, const RoundMembers* members, pb::JobStatus& status);

}  // namespace pipesort::coordinator
