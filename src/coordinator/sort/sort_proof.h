#pragma once

#include <optional>
#include <span>
#include <vector>

#include "coordinator/sort/finished_output.h"
#include "coordinator/sort/sort_admission.h"
#include "proto/catalog.pb.h"
#include "record/tally.h"

namespace pipesort::coordinator {

// Returns the sum of the scan tallies if `results` cover each of the `record_count` input records exactly once.
std::optional<record::Tally> find_input_tally(std::span<const pb::RoundResult* const> results,
                                              std::uint64_t record_count);

// Throws ProofError unless `actual` equals `expected`. The names say where each comes from.
void check_same_tally(std::string_view actual_name, const record::Tally& actual, std::string_view expected_name,
                      const record::Tally& expected);

// Throws ProofError unless what `results` have scanned of each input has the record count of its manifest, and the
// checksum if the manifest has one.
void check_scanned_inputs(std::span<const SortInput> inputs, std::span<const pb::RoundResult* const> results);

// Returns the manifest of the output. Throws ProofError unless the ranges tile the key space, the records of each lie
// inside it and follow those of the previous one, each dropped key is kept elsewhere, and the tallies of all kept and
// dropped records add up to `input_tally`, which is as in pb::SortProgress. With sums, the weights must be equal.
pb::Manifest prove_output(const SortParameters& parameters, const FinishedRanges& finished_ranges,
                          const record::Tally& input_tally);

}  // namespace pipesort::coordinator
