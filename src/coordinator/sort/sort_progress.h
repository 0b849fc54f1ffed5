#pragma once

#include <span>
#include <vector>

#include "coordinator/sort/round_members.h"
#include "coordinator/sort/sort_proof.h"

namespace pipesort::coordinator {

// Returns whether `scans` cover each input record exactly once, and if so stores their tally in `progress`. Throws
// ProofError if it differs from that of an earlier scan, or from the inputs' manifests.
bool update_input_tally(std::span<const pb::RoundResult* const> scans, const SortParameters& parameters,
                        pb::SortProgress& progress);

// Moves the results of the finished round into `progress`, and clears its plan, to which `members` refers.
// Throws ProofError if the round has read other input than an earlier one.
void add_round_results(const RoundMembers& members, const SortParameters& parameters, pb::SortProgress& progress);

// Sets the counters of fetched bytes, and the record counts and statistics of `status.nodes`.
// `members` is null between rounds.
void fill_sort_progress(const pb::SortProgress& progress, const RoundMembers* members, pb::JobStatus& status);

}  // namespace pipesort::coordinator
