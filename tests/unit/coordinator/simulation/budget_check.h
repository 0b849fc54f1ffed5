#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "coordinator/simulation/world.h"
#include "proto/control.pb.h"

namespace pipesort::coordinator::simulation {

// Throws InvariantViolation unless the budgets of all `tasks` of a worker fit in its `memory_bytes` together.
inline void check_budgets(const std::vector<const pb::TaskSpec*>& tasks, std::uint64_t memory_bytes) {
  std::map<std::string, pb::MemoryBudget> budgets;
  const bool has_borrowing_repair = std::ranges::any_of(tasks, [](const pb::TaskSpec* task) {
    return task->is_repair() && task->job_id().starts_with("input-repair-") &&
           task->budget().pool() == pb::MemoryBudget::main;
  });
  for (const pb::TaskSpec* task : tasks) {
    // The repair of a sort's input borrows the main pool, except for the memory of the bucket store.
    if (task->has_holder() && has_borrowing_repair) continue;
    // Tasks of the coordinator's own checks belong to no job.
    if (!task->has_budget()) continue;
    if (task->budget().pool() != pb::MemoryBudget::none) {
      budgets[task->job_id()] = task->budget();
    } else if (!task->dataset().has_confirm() && !task->dataset().export_().is_unexport() &&
               task->dataset().export_().step() != pb::ExportTask::remove) {
      throw InvariantViolation("a task with buffers has no budget");
    }
  }
  std::uint64_t reserve_bytes = 0;
  int main_count = 0;
  for (const auto& [job_id, budget] : budgets) {
    reserve_bytes += budget.reserve_bytes();
    main_count += budget.pool() == pb::MemoryBudget::main ? 1 : 0;
  }
  if (main_count > 1 || reserve_bytes > memory_bytes / 100)
    throw InvariantViolation("jobs would wait for each other's memory");
}

}  // namespace pipesort::coordinator::simulation
