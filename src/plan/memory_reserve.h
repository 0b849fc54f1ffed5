#pragma once

#include <cstddef>

#include "util/numeric.h"

// The part of a worker's memory that serves small jobs and repair while a large job has the rest.
namespace pipesort::plan {

// The smallest part of the reserve in which a job can run.
inline constexpr std::size_t kMinBudgetBytes = 15 * kMiB;

// A worker without a reserve gives this much to a repair that only copies replicas of a running sort's input. It is
// half of what a round leaves free for readers and uploads.
inline constexpr std::size_t kReplicaRepairBytes = 2 * kMiB;

// Returns at most 1% of a worker's `memory_bytes`, or zero if that is too little for a job.
constexpr std::size_t get_reserve_bytes(std::size_t memory_bytes) {
  const std::size_t bytes = round_down(memory_bytes / 100, kMiB);
  return bytes < kMinBudgetBytes ? 0 : bytes;
}

}  // namespace pipesort::plan
