#pragma once

#include <optional>

#include "coordinator/core/dataset_registry.h"
#include "coordinator/core/job.h"

// What jobs and their tasks need of the workers' memory.
namespace pipesort::coordinator {

// Returns whether the task allocates buffers, and so must wait until its job has a budget.
bool needs_budget(const pb::TaskSpec& spec);

// Returns whether plan::kReplicaRepairBytes suffice for the repair of a dataset.
bool is_repairable_without_reserve(const pb::DatasetHeader& header, const WorkerMap& workers);

struct BudgetQuery {
  const JobContext& context;
  const pb::JobStatus& status;
  const DatasetRegistry& datasets;
  // The reserve of each worker. It is zero only for the repair of a running sort's input.
  std::size_t reserve_bytes = 0;
};

// The values of JobDescriptor::choose_reserve_budget. They return the part of the reserve in which the job runs, or
// nothing if it needs the main pool.
//
// For a job that reads each of its input datasets once.
std::optional<std::size_t> choose_budget_by_inputs(const BudgetQuery& query);
// For a job that has set record_count and record_size in its status by the time it needs a budget.
std::optional<std::size_t> choose_budget_by_status(const BudgetQuery& query);
std::optional<std::size_t> choose_budget_of_generate(const BudgetQuery& query);
std::optional<std::size_t> choose_budget_of_repair(const BudgetQuery& query);
std::optional<std::size_t> choose_budget_of_sort(const BudgetQuery& query);

}  // namespace pipesort::coordinator
