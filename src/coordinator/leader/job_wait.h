#pragma once

#include <cstdint>

namespace pipesort::coordinator {

// What an unfinished job is waiting for, apart from its tasks and its turn in the queue.
enum class JobWait : std::uint8_t {
  kNone,
  // Queued by its latest start, because other jobs have reserved or claimed the disk space.
  kReservedSpace,
  // Queued by its latest start, until puts have deleted their second replicas.
  kSecondReplicas,
  // Queued by its latest start, until the workers have deleted the files of removed datasets.
  kDeletions,
  // Running without a memory budget, which its next tasks need.
  kBudget,
  // Preempted. It has its budget until its tasks have ended.
  kSuspension,
  // It has to return to the queue. No other state follows this one.
  kRequeue,
};

}  // namespace pipesort::coordinator
