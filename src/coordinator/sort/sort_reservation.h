#pragma once

#include <span>

#include "coordinator/health/cluster_view.h"
#include "plan/space.h"

// The disk space that a sort needs on a given set of workers.
namespace pipesort::coordinator {

using WorkerList = std::span<const WorkerInfo* const>;

std::size_t count_failure_domains(WorkerList workers);

// Returns the shape with the replicas and the parity that `receivers`, at least one, can have.
plan::SortShape fit_protection(plan::SortShape shape, WorkerList receivers);

// Returns the reservation of a receiver, without regard to the sizes of the failure domains.
plan::SpaceReservation compute_reservation(const plan::SortShape& shape, WorkerList receivers);

// Returns the reservation of each receiver. Unless shape.covered_loss_count is zero, it covers lost failure domains.
std::vector<std::uint64_t> list_reserved_bytes(const plan::SortShape& shape, WorkerList receivers);

// Divides each of those among the receiver's disks other than `full_disks`.
SpaceRequirement spread_reservation(const plan::SortShape& shape, WorkerList receivers, const DiskIdSet& full_disks);

}  // namespace pipesort::coordinator
