#pragma once

#include <optional>

#include "coordinator/core/job.h"

namespace pipesort::coordinator {

struct ProtectionRequest {
  // As in pb::SortRequest.
  std::uint32_t replica_count = 0;
  bool has_parity = false;
  // The highest among the inputs.
  std::uint32_t input_replica_count = 1;
  // Whether the output has parity, if a part of it exists already.
  std::optional<bool> started_with_parity = {};
};

// Returns a header with only the protection of output that is derived from other datasets. `replaced` may be null.
// Throws InvalidInputError.
pb::DatasetHeader choose_output_protection(const ProtectionRequest& request, const WorkerMap& workers,
                                           const ManifestPointer& replaced);

}  // namespace pipesort::coordinator
