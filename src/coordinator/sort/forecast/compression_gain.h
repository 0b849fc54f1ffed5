#pragma once

#include <optional>

#include "coordinator/sort/round_members.h"
#include "coordinator/sort/sort_admission.h"

namespace pipesort::coordinator {

// Returns what compressed input and output would have gained on `workers`, at the ratio that `members` have measured on
// their plain output. Returns nothing if none has, or if the model cannot predict the sort.
std::optional<pb::CompressionGain> estimate_compression_gain(SortParameters parameters, const RoundMembers& members,
                                                             WorkerList workers, const SpaceLedger& ledger,
                                                             const std::string& job_id);

}  // namespace pipesort::coordinator
