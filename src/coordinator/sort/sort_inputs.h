#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/core/job.h"
#include "coordinator/health/protection.h"
#include "plan/sort_shape.h"
#include "record/key_field.h"
#include "storage/files/manifest_layout.h"

// The datasets that a sort reads, as one sequence of records.
namespace pipesort::coordinator {

// Returns the current manifest of a dataset that the request names.
using ManifestLookup = std::function<ManifestPointer(const std::string& name)>;

struct SortInput {
  ManifestPointer manifest;
  std::shared_ptr<const storage::ParityIndex> parity_index;
  // As in pb::InputDataset, for a round that has steps.
  bool is_presorted = false;
};

// The ordinals count from the start of the first input.
struct SortFile : storage::FileOrdinals {
  std::uint32_t input_index = 0;
};

// Returns at least one input. Throws InvalidInputError if their record sizes differ.
std::vector<SortInput> resolve_sort_inputs(const pb::SortRequest& request, const ManifestLookup& get_manifest);

// Marks the inputs whose manifest proves them sorted by `key`, unless they are small, and describes them in `shape`.
void mark_presorted_inputs(std::span<const record::KeyField> key, std::span<SortInput> inputs, plan::SortShape& shape);

// Returns the nonempty files in input order. They point into the manifests.
std::vector<SortFile> list_sort_files(std::span<const SortInput> inputs);

// Names the user's file that has the record with `ordinal`, or else its dataset, and the record's index there.
std::string describe_input_record(std::span<const SortInput> inputs, std::uint64_t ordinal);

// Returns one entry for each input. The arguments are as for Protection.
std::vector<Protection> list_protections(std::span<const SortInput> inputs, const WorkerMap& workers,
                                         const Protection::ReplicaFilter& is_counted);

}  // namespace pipesort::coordinator
