#pragma once

#include <cstdint>
#include <span>

#include "plan/sort_shape.h"
#include "proto/common.pb.h"
#include "proto/parity.pb.h"
#include "storage/parity/ring_assignment.h"

namespace pipesort::plan {

// Repair writes each file to one disk, so smaller files balance it better. Only layouts need more segments.
inline constexpr std::uint32_t kPreferredSegmentCount = 8;

// Returns the size of a dataset's parity units in records. `nodes` write the dataset, and must not be empty.
std::uint64_t choose_parity_unit_record_count(std::span<const pb::NodeHardware> nodes, std::uint64_t record_count,
                                              std::size_t record_size);

// Returns the number of ring layouts that spread the rebuilding of a member, if the data is large enough.
std::uint32_t count_useful_layouts(std::size_t member_count, std::size_t domain_count);

// Returns the number of ring layouts for `byte_count` bytes on all members together.
std::uint32_t count_parity_layouts(std::size_t member_count, std::size_t domain_count, std::uint64_t byte_count,
                                   std::uint64_t unit_bytes);

// What earlier rounds have written of a dataset.
struct EarlierOutput {
  std::uint64_t record_count = 0;
  std::uint32_t round_count = 0;
};

// Sets the segments, layouts and rings of a `plan` that has its members and sizes, for `record_count` records. After
// `earlier` output, they get only their part of the dataset's layouts, and other rings than that output has.
void choose_parity_segments(std::uint64_t record_count, pb::ParityPlan& plan,
                            std::uint32_t max_layout_count = storage::kMaxLayoutCount, EarlierOutput earlier = {});

// Returns the rows of an accumulator in a round. `spare_bytes` is memory that the round has no other use for.
std::size_t choose_accumulator_row_count(std::size_t unit_bytes, std::size_t arena_bytes, std::size_t spare_bytes,
                                         std::size_t min_row_count = 0);

// Returns the rows of an accumulator whose senders are paced by steps, and so advance in bursts.
std::size_t count_drifting_rows(std::size_t member_count, std::uint64_t range_bytes, std::uint64_t unit_bytes);

// Returns a bound on the connections of one member, as a sender and as an accumulator. `unit_bytes` is 0 without
// parity. `max_bytes_per_second` limits its output, unless it is 0.
std::size_t count_parity_connections(std::size_t member_count, std::uint64_t member_bytes, std::uint64_t unit_bytes,
                                     double max_bytes_per_second);

// Returns whether a sort's output gets parity unless the request says otherwise: where that takes less space than a
// second replica, and the output is as safe as the input.
bool is_parity_default(std::uint32_t input_replica_count, std::size_t failure_domain_count);

// Throws InvalidInputError unless two lost domains would leave one.
void validate_parity_domain_count(std::size_t failure_domain_count);

// Returns the parity bytes per data byte on `node_count` nodes that are each their own failure domain.
double estimate_parity_fraction(std::size_t node_count);

// Gives the input of `shape` the parity that it would have if such `nodes` had written it.
void assume_input_parity(std::span<const pb::NodeHardware> nodes, SortShape& shape);

}  // namespace pipesort::plan
