#pragma once

#include <map>
#include <span>

#include "coordinator/sort/sort_admission.h"

// The coordinator's part of --where, --omit-keys-from, --fields, --sum and --count; see journal/filtered-sorts.md.
// The functions have no effect on a sort without a filter.
namespace pipesort::coordinator {

// `request` has its inherited schema and key, and `parameters` describes the sort without its filter. Changes the key,
// the schema and the shape to those of the records that the filter passes on. Throws InvalidInputError.
void apply_sort_filter(const pb::SortRequest& request, const WorkerMap& workers, SortParameters& parameters);

bool has_sums(const SortParameters& parameters);

// Returns whether the number of records to sort is unknown until a round has sampled the input.
bool needs_sorted_record_estimate(const SortParameters& parameters, const pb::SortProgress& progress);

// Returns an upper estimate of that number, from the summaries of all members of the first round.
std::uint64_t estimate_sorted_record_count(const plan::SortShape& shape,
                                           const std::map<std::uint32_t, pb::SampleSummary>& summaries);

// Sets parameters.shape.record_count to what `progress` knows about it.
void update_sorted_record_count(const pb::SortProgress& progress, SortParameters& parameters);

// Collects the matches of omitted keys from the results of a round, which `is_complete_scan` if they cover the input.
// Throws InvalidInputError if the spelling of a key may have hidden its records. If the matches that a lost worker has
// not reported could change that outcome, clears progress.input_tally, so that the input is scanned again.
void check_omitted_keys(const SortParameters& parameters, std::span<const pb::RoundResult* const> results,
                        bool is_complete_scan, pb::SortProgress& progress);

// Sets the record counts, the record size and the checksum. Until `is_output_complete`, they are the input's.
void fill_record_counts(const SortParameters& parameters, const pb::SortProgress& progress, bool is_output_complete,
                        pb::JobStatus& status);

}  // namespace pipesort::coordinator
