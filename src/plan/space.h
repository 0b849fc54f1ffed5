#pragma once

#include <cstdint>

#include "plan/rack_layout.h"
#include "plan/sort_shape.h"

namespace pipesort::plan {

// The planned shares of merge groups take at most this part of SpaceReservation::max_output_record_count.
inline constexpr double kPlannedShareLimit = 0.9;

// Disk space that one node needs for a sort, on all its disks together.
struct SpaceReservation {
  // Covers runs, output replicas, an uneven split, a share of one lost node's range, and the whole recovery from
  // SortShape::covered_loss_count lost nodes.
  std::uint64_t bytes = 0;
  // The largest range that fits in `bytes`, for pb::RoundSpec. In a recovery round it also bounds the node's new range.
  std::uint64_t max_output_record_count = 0;
};

// Returns the number of lost failure domains that a reservation covers: as many as the input survives, up to two.
std::uint32_t count_survivable_domain_losses(const SortShape& shape);

// Returns how many of `nodes` a sort survives the loss of: one, two if its input does, or a rack if its input does.
std::uint32_t count_survivable_losses(const SortShape& shape, std::span<const NodeLocation> nodes);

// `range_fraction`, in (0, 1], is the share of the records that the node is meant to receive: 1 / node_count on equal
// hardware. Consumed runs are released during the merge, so runs and output do not add up.
// Throws InvalidInputError if a parameter is out of range.
SpaceReservation compute_space_reservation(const SortShape& shape, std::uint32_t node_count, double range_fraction);

// Returns the mean space that a node needs once `remaining_count` of `node_count` are left. `shape` has the protection
// that those can give. Each still stores `earlier_parity_bytes` from before the loss.
std::uint64_t compute_survivor_bytes(const SortShape& shape, std::uint32_t node_count, std::uint32_t remaining_count,
                                     double earlier_parity_bytes);

// Returns the largest range whose runs and output fit in `available_bytes`. A job that may use more than it has
// reserved survives a worse sample with this limit.
std::uint64_t get_max_output_record_count(const SortShape& shape, std::uint64_t available_bytes);

}  // namespace pipesort::plan
