#pragma once

#include <optional>
#include <vector>

#include "coordinator/sort/sort_admission.h"

// The workers and the memory of a sort that is small enough to run beside a large job.
namespace pipesort::coordinator {

// Returns the `candidates` that the sort needs for its size and protection, in the same order.
std::vector<const WorkerInfo*> list_needed_members(const SortParameters& parameters, const WorkerMap& workers,
                                                   std::vector<const WorkerInfo*> candidates);

// Returns the part of `reserve_bytes` in which each member keeps its whole range in memory, or nothing if there is
// none.
std::optional<std::size_t> choose_sort_budget(const SortParameters& parameters, const WorkerMap& workers,
                                              std::size_t reserve_bytes);

}  // namespace pipesort::coordinator
