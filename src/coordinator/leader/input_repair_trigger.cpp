#include "coordinator/leader/input_repair_trigger.h"

#include <algorithm>
#include "coordinator/health/racks.h"
#include "coordinator/health/slow_parts.h"

#include "coordinator/leader/memory_demand.h"
#include "coordinator/tasks/needed_workers.h"
#include "coordinator/tasks/worker_selection.h"
#include "plan/node_model.h"
#include "storage/files/manifest_layout.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

// Returns the rate at which all workers together can read units and send them to others.
double estimate_repair_rate(const std::vector<const WorkerInfo*>& workers, const pb::DatasetHeader& header) {
  double rate = 0;
  for (const WorkerInfo* worker : workers) {
    if (!worker->hardware.disks().empty()) rate += plan::get_nominal_rate(worker->hardware);
  }
  if (rate == 0 || get_rack_policy(header) == plan::RackPolicy::kLocal) return rate;
  return std::min(rate, find_uplink_limit(workers) * static_cast<double>(workers.size()));
}

// Returns the time until the lost files are back. The replicas of a partition may all go to one worker, and all
// workers share the reads of a rebuild.
double predict_restoration_seconds(const pb::Manifest& manifest, const WorkerMap& workers) {
  const std::vector<const WorkerInfo*> writable_workers = list_writable_workers(workers);
  const double total_rate = estimate_repair_rate(writable_workers, manifest.header());
  if (total_rate == 0) return 0;
  double lost_bytes = 0;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      const auto is_lost = [&](const pb::Replica& replica) { return !is_replica_usable(workers, file.id(), replica); };
      if (std::ranges::any_of(file.replicas(), is_lost))
        lost_bytes += static_cast<double>(storage::get_stored_size(file, manifest.header().record_size()));
    }
  }
  const auto& groups = manifest.parity_groups();
  const int factor = groups.empty() ? static_cast<int>(writable_workers.size()) : groups.begin()->columns_size() + 1;
  return lost_bytes * factor / total_rate;
}

// A sort that ends before the lost files could be back is safer if it goes on.
bool outlasts_restoration(const JobRunner& sort, const std::vector<DatasetPin>& inputs) {
  double seconds = 0;
  for (const DatasetPin& input : inputs)
    seconds += predict_restoration_seconds(*input->get_manifest(), sort.get_workers());
  return sort.get_status().remaining_seconds() > seconds;
}

// Returns whether the workers that are down are exactly those of one rack.
bool is_only_one_rack_down(const WorkerMap& workers) {
  const auto lost = std::ranges::find_if(workers, [](const auto& entry) { return !entry.second.is_live; });
  return lost != workers.end() && !lost->second.rack.empty() && std::ranges::all_of(workers, [&](const auto& entry) {
           return entry.second.is_live == (entry.second.rack != lost->second.rack);
         });
}

// A lost rack is one fault, so it predicts a further one no more than a lost worker does.
bool is_repair_worth_waiting_for(const JobRunner& sort, const std::vector<DatasetPin>& inputs) {
  return !is_only_one_rack_down(sort.get_workers()) && outlasts_restoration(sort, inputs);
}

}  // namespace

void InputRepairTrigger::handle_tick() {
  if (cluster_.membership.is_awaiting_workers()) return;
  std::erase_if(live_worker_counts_, [this](const auto& entry) { return queue_.find_job(entry.first) == nullptr; });
  const auto& jobs = queue_.get_jobs();
  const auto sort = std::ranges::find_if(
      jobs, [](const auto& entry) { return entry.second->has_main_pool() && entry.second->get_request().has_sort(); });
  if (sort != jobs.end()) check_sort(*sort->second);
}

std::vector<DatasetPin> InputRepairTrigger::list_degraded_inputs(const JobRunner& sort) const {
  std::vector<DatasetPin> inputs;
  for (const auto& [name, dataset_id] : sort.get_record().input_dataset_ids()) {
    DatasetPin dataset = cluster_.datasets.find_by_id(dataset_id);
    const DatasetCondition& condition = dataset->get_condition(cluster_.membership);
    if (condition.health == pb::DatasetStatus::degraded && condition.is_repairable && condition.has_unreachable_replica)
      inputs.push_back(std::move(dataset));
  }
  std::ranges::sort(inputs, {}, &Dataset::get_id);
  return inputs;
}

JobRunner* InputRepairTrigger::find_repair(const std::vector<DatasetPin>& inputs) const {
  for (const auto& [key, job] : queue_.get_jobs()) {
    const auto& names = job->get_request().repair().datasets();
    const auto is_named = [&](const DatasetPin& input) {
      return std::ranges::count(names, input->get_header().name()) > 0;
    };
    if (!job->is_finished() && job->is_input_repair() && std::ranges::any_of(inputs, is_named)) return job.get();
  }
  return nullptr;
}

// The sort starts its round before the next request, also if the repair has been unable to start.
void InputRepairTrigger::check_loan(JobRunner& sort) {
  const auto borrower = std::ranges::find_if(queue_.get_jobs(), [&](const auto& entry) {
    return sort.is_lending_budget_to(*entry.second) && entry.second->has_main_pool();
  });
  if (borrower == queue_.get_jobs().end()) return sort.set_borrower("");
  if (borrower->second->get_record().status().phase() != "index") return;
  borrower->second->request_requeue("repair_interrupted", "only key indexes are left, which the sort does not need");
  sort.set_borrower("");
  // This releases the repair's tasks before the sort starts its own.
  queue_.schedule_jobs();
}

bool InputRepairTrigger::is_without_tolerance(const DatasetPin& input) const {
  return input->get_condition(cluster_.membership).tolerance == 0;
}

std::vector<DatasetPin> InputRepairTrigger::select_due_inputs(const JobRunner& sort,
                                                              std::vector<DatasetPin> inputs) const {
  const WorkerMap& workers = cluster_.membership.get_workers();
  if (find_common_reserve_bytes(workers) > 0) return inputs;
  const auto needs_loan = [&](const DatasetPin& input) {
    return !is_repairable_without_reserve(input->get_header(), workers);
  };
  const bool is_loan_urgent = std::ranges::any_of(
      inputs, [&](const DatasetPin& input) { return needs_loan(input) && is_without_tolerance(input); });
  if (!is_loan_urgent || !is_repair_worth_waiting_for(sort, inputs)) std::erase_if(inputs, needs_loan);
  return inputs;
}

void InputRepairTrigger::check_sort(JobRunner& sort) {
  if (sort.is_lending_budget()) return check_loan(sort);
  sort.set_borrower("");
  const std::vector<DatasetPin> inputs = list_degraded_inputs(sort);
  if (inputs.empty()) {
    live_worker_counts_.erase(sort.get_job_id());
    return;
  }
  const bool is_urgent = std::ranges::any_of(inputs, std::bind_front(&InputRepairTrigger::is_without_tolerance, this));
  const std::size_t reserve_bytes = find_common_reserve_bytes(cluster_.membership.get_workers());
  JobRunner* repair = find_repair(inputs);
  // The forecast of a truncated round is only a lower bound, so the decision is not repeated.
  if (repair == nullptr) repair = submit_repair(sort, select_due_inputs(sort, inputs));
  if (repair == nullptr || !is_urgent || !repair->is_waiting_for_budget()) return;
  interrupt_other_repair(inputs, repair->get_request().priority());
  if (repair->get_reserve_demand(reserve_bytes)) return;
  // With a reserve, the repair has been submitted without this test, and may have turned out too large for it.
  if (reserve_bytes == 0 || is_repair_worth_waiting_for(sort, inputs)) sort.set_borrower(repair->get_job_id());
}

JobRunner* InputRepairTrigger::submit_repair(const JobRunner& sort, const std::vector<DatasetPin>& inputs) {
  const std::size_t live_count = list_live_workers(cluster_.membership.get_workers()).size();
  const auto previous = live_worker_counts_.find(sort.get_job_id());
  if (inputs.empty() || (previous != live_worker_counts_.end() && previous->second == live_count) ||
      queue_.get_jobs().size() >= JobQueue::kMaxJobCount ||
      sort.get_status().remaining_seconds() <= cluster_.term.options.repair_delay_seconds)
    return nullptr;
  live_worker_counts_[sort.get_job_id()] = live_count;
  pb::JobRequest request;
  request.set_job_id(fmt::format("{}{}", kInputRepairIdPrefix, format_id(cluster_.term.environment.generate_id())));
  request.set_priority(sort.get_request().priority());
  for (const DatasetPin& input : inputs) request.mutable_repair()->add_datasets(input->get_header().name());
  const std::string key = queue_.submit_job(request);
  cluster_.term.record_event(
      key, "repair_triggered",
      fmt::format("dataset_count={} are the input of the running job {}", inputs.size(), sort.get_requested_job_id()));
  return queue_.find_job(key);
}

void InputRepairTrigger::interrupt_other_repair(const std::vector<DatasetPin>& inputs, std::int32_t priority) {
  for (const auto& entry : queue_.get_jobs()) {
    JobRunner& job = *entry.second;
    const auto is_current = [&](const DatasetPin& input) { return job.is_repairing_dataset(input->get_id()); };
    if (job.is_running() && job.get_descriptor().restores_protection && !job.needs_requeue() &&
        job.get_request().priority() < priority && std::ranges::none_of(inputs, is_current))
      job.request_requeue("repair_interrupted", "the input of a running sort goes first");
  }
}

}  // namespace pipesort::coordinator
