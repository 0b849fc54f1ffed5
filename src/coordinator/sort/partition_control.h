#pragma once

#include <string>
#include <vector>

#include "coordinator/sort/sort_inputs.h"
#include "proto/catalog.pb.h"
#include "record/sort_key.h"

// The constraints that SortRequest.group_prefix and SortRequest.partition_like put on the output's partitions.
namespace pipesort::coordinator {

// A partition of the dataset that partition_like names.
struct PrescribedPartition {
  // As in pb::Partition.
  std::string lower_key;
  // May be empty.
  pb::KeyRange range;
  // Its holders: the worker to which it is local, and then those with the most records.
  std::vector<std::string> workers;
};

struct PartitionControl {
  // Records that are equal in these leading key fields stay in one partition. Empty if partitions are unconstrained.
  std::vector<record::KeyField> group_fields;
  // The bytes that they take in a sort key.
  std::size_t group_key_size = 0;
  // Empty unless the request has partition_like.
  std::vector<PrescribedPartition> partitions;

  bool is_active() const { return !group_fields.empty(); }
};

// Throws InvalidInputError if group_prefix exceeds the key, or if the dataset of partition_like is unsorted or empty,
// has other key fields, or has a group in two partitions.
PartitionControl resolve_partition_control(const pb::SortRequest& request, const record::SortKeyFormat& format,
                                           const ManifestLookup& get_manifest);

// The prescribed partitions of one round, in key order.
struct PartitionAssignment {
  // Their member indexes are indexes in the receivers.
  std::vector<pb::KeyRange> ranges;
  // Those that start on another worker than their first holder.
  std::size_t moved_count = 0;
};

// Gives the rest of a truncated partition to its worker, which must be among `receivers`. Each other unfinished
// partition goes to the first of its holders that is among them, or else to a receiver with the fewest.
PartitionAssignment assign_partitions(const PartitionControl& control, const pb::SortProgress& progress,
                                      const std::vector<const WorkerInfo*>& receivers);

// Returns how many partitions of `manifest` have a file whose first replica is not on the worker that has merged them.
std::size_t count_displaced_partitions(const pb::SortProgress& progress, const pb::Manifest& manifest);

// Returns the IDs of the files that have no replica on the worker with most of their partition.
std::vector<std::uint64_t> list_scattered_files(const pb::Manifest& manifest);

// Records the constraints in `manifest`, and inserts the prescribed partitions that have no record. Throws ProofError
// if its partitions violate them. The check shares no key encoding with the choice of the ranges.
void prove_partitions(const PartitionControl& control, pb::Manifest& manifest);

}  // namespace pipesort::coordinator
