#include "coordinator/leader/job_scheduler.h"

#include <algorithm>
#include <filesystem>
#include <utility>

#include "plan/memory_reserve.h"
#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

// A deadline counts as missed if it would be with forecasts that are too short by this factor.
constexpr double kForecastMargin = 1.25;
// A job whose wait or duration is unknown waits for this part of the time until its deadline.
constexpr double kUnknownWaitFraction = 0.5;

bool changes_exports(const JobRunner& job) {
  return job.get_descriptor().has_exclusive_use(kExportDirectoriesResource);
}

bool are_exclusive(const JobRunner& first, const JobRunner& second) {
  return are_exclusive(first.get_descriptor(), second.get_descriptor());
}

// Only the workers know whether two other paths name one directory. They refuse a job that a later one has overtaken.
std::string get_export_directory(const JobRunner& job) {
  return (std::filesystem::path(job.get_descriptor().paths.paths.front()) / "").lexically_normal();
}

bool would_miss_deadline(const pb::JobStatus& status) {
  const double deadline_seconds = status.request().deadline_seconds();
  return status.elapsed_seconds() + kForecastMargin * status.remaining_seconds() >
         (status.remaining_is_lower_bound() ? kUnknownWaitFraction : 1) * deadline_seconds;
}

// A job that commits has done all of its work. A series of deadlines must not keep data unprotected.
bool is_preemptible(const JobRunner& job) {
  const pb::JobStatus& status = job.get_record().status();
  return status.phase() != "commit" &&
         !(job.get_descriptor().restores_protection && status.counters().contains("job_preempted"));
}

QueueWait get_wait_after(const pb::JobStatus& status) {
  return {status.remaining_seconds(), status.remaining_is_lower_bound()};
}

}  // namespace

JobScheduler::JobScheduler(std::vector<JobRunner*> jobs, std::size_t reserve_bytes)
    : jobs_(std::move(jobs)),
      reserve_bytes_(reserve_bytes),
      grantable_bytes_(std::max(reserve_bytes, plan::kReplicaRepairBytes)) {
  sort_by_rank();
}

// Data is at risk until a repair has run, so that comes first, unless a job has preempted for its deadline.
void JobScheduler::sort_by_rank() {
  const bool has_urgent_job = std::ranges::any_of(jobs_, &JobRunner::is_urgent);
  std::map<std::string, std::int32_t> waiting_ranks_by_name;
  std::map<std::string, const JobRunner*> next_jobs_by_directory;
  for (auto job = jobs_.rbegin(); job != jobs_.rend(); ++job) {
    std::int32_t& rank = ranks_[*job] = (*job)->get_request().priority();
    const auto waiting = waiting_ranks_by_name.find((*job)->get_output_name());
    if (waiting != waiting_ranks_by_name.end()) rank = std::max(rank, waiting->second);
    if (changes_exports(**job)) {
      if (const JobRunner* next_job = std::exchange(next_jobs_by_directory[get_export_directory(**job)], *job)) {
        earlier_exports_[next_job] = *job;
        rank = std::max(rank, ranks_.at(next_job));
      }
    }
    for (const std::string& name : (*job)->get_record().pending_names()) {
      std::int32_t& waiting_rank = waiting_ranks_by_name.try_emplace(name, rank).first->second;
      waiting_rank = std::max(waiting_rank, rank);
    }
  }
  std::ranges::stable_sort(jobs_, std::greater(), [&](const JobRunner* job) {
    return std::pair(job->get_descriptor().restores_protection && !has_urgent_job, ranks_.at(job));
  });
}

bool JobScheduler::is_waiting_for_earlier_job(const JobRunner& job) const {
  return job.has_pending_names() || earlier_exports_.contains(&job);
}

bool JobScheduler::needs_main_pool(const JobRunner& job) const {
  return job.is_waiting_for_budget() && !job.get_reserve_demand(reserve_bytes_);
}

bool JobScheduler::is_excluded(const JobRunner& job) const {
  const auto excludes_job = [&](const JobRunner* other) { return other->is_running() && are_exclusive(job, *other); };
  // Otherwise jobs that overlap each other would keep that one from starting forever. It does not reserve the main
  // pool, because the import that excludes it may hang.
  const auto has_precedence = [&](const JobRunner* other) { return are_exclusive(job, *other); };
  return std::ranges::any_of(jobs_, excludes_job) || std::ranges::any_of(excluded_jobs_, has_precedence);
}

bool JobScheduler::is_eligible(const JobRunner& job) const {
  if (job.is_running()) return job.is_waiting_for_budget();
  return !job.is_finished() && !is_waiting_for_earlier_job(job) && !job.is_waiting_for_input() && !is_excluded(job);
}

bool JobScheduler::is_overtaken(const JobRunner& job) const {
  const JobRunner* const holder = find_main_holder();
  // A repair is ahead of all jobs.
  return holder != nullptr && !holder->get_descriptor().is_repair &&
         holder->get_record().sequence() > job.get_record().sequence() && ranks_.at(holder) <= ranks_.at(&job);
}

void JobScheduler::record_exclusion(const JobRunner& job) {
  // Repairs exclude only each other, so they leave gaps.
  if (job.is_running() || job.is_finished() || job.get_descriptor().is_repair || is_waiting_for_earlier_job(job) ||
      job.is_waiting_for_input())
    return;
  const JobRunner* const holder = find_main_holder();
  const bool follows_holder = !is_main_blocked_ && holder != nullptr && are_exclusive(job, *holder);
  if (!job.is_waiting_for_budget() || follows_holder || is_overtaken(job) ||
      find_free_budget(job, job.get_reserve_demand(reserve_bytes_))) {
    excluded_jobs_.push_back(&job);
  }
}

std::size_t JobScheduler::get_free_reserve_bytes() const {
  std::size_t granted_bytes = 0;
  for (const JobRunner* job : jobs_) {
    if (job->has_budget())
      granted_bytes += job->get_descriptor().needs_all_memory ? grantable_bytes_ : job->get_budget().reserve_bytes();
  }
  return subtract_saturating(grantable_bytes_, granted_bytes);
}

JobRunner* JobScheduler::find_main_holder() const {
  const auto holder = std::ranges::find_if(jobs_, &JobRunner::has_main_pool);
  return holder == jobs_.end() ? nullptr : *holder;
}

bool JobScheduler::is_large_job_waiting() const {
  return std::ranges::any_of(jobs_,
                             [this](const JobRunner* job) { return needs_main_pool(*job) && is_eligible(*job); });
}

std::optional<pb::MemoryBudget> JobScheduler::find_free_budget(const JobRunner& job,
                                                               std::optional<std::size_t> demand_bytes) const {
  if (std::ranges::any_of(jobs_, [&](const JobRunner* other) { return other->is_lending_budget_to(job); }))
    return pb::MemoryBudget();
  const bool fits_in_reserve = demand_bytes && !is_reserve_blocked_ && *demand_bytes <= get_free_reserve_bytes();
  const bool may_take_main = !is_main_blocked_ && find_main_holder() == nullptr &&
                             !(demand_bytes && is_large_job_waiting()) &&
                             !(job.get_descriptor().needs_all_memory && get_free_reserve_bytes() < grantable_bytes_);
  if (!fits_in_reserve && !may_take_main) return std::nullopt;
  pb::MemoryBudget budget;
  // A repair is faster with more memory.
  if (fits_in_reserve && !(may_take_main && job.get_descriptor().is_repair)) {
    budget.set_pool(pb::MemoryBudget::reserve);
    budget.set_reserve_bytes(*demand_bytes);
  }
  return budget;
}

bool JobScheduler::move_repair_to_reserve() {
  JobRunner* const holder = find_main_holder();
  if (holder == nullptr || !holder->get_descriptor().is_repair || !holder->get_reserve_demand(reserve_bytes_) ||
      !is_large_job_waiting()) {
    return false;
  }
  holder->request_requeue("moved_to_reserve", "a large job needs the main pool");
  return true;
}

bool JobScheduler::grant_budgets_to_puts(JobRunner& waiting_job, const SpaceLedger& claimed_space) {
  bool has_granted = false;
  for (JobRunner* job : jobs_) {
    if (!job->get_request().put().parity() || !job->is_waiting_for_budget()) continue;
    const std::optional<pb::MemoryBudget> budget = find_free_budget(*job, job->get_reserve_demand(reserve_bytes_));
    if (!budget) continue;
    job->grant_budget(*budget, /*may_wait_for_space=*/false, claimed_space);
    waiting_job.restart_deletion_wait();
    has_granted = true;
  }
  return has_granted;
}

bool JobScheduler::schedule_jobs() {
  if (jobs_.empty()) return false;
  bool has_changed = false;
  // Of the jobs that wait for space, and of those that have started in this call.
  SpaceLedger claimed_space(jobs_.front()->get_workers());
  bool has_space_waiter = false;
  for (JobRunner* job : jobs_) {
    if (!is_eligible(*job)) {
      record_exclusion(*job);
      continue;
    }
    if (job->is_waiting_for_budget()) {
      const std::optional<std::size_t> demand_bytes = job->get_reserve_demand(reserve_bytes_);
      const std::optional<pb::MemoryBudget> budget = find_free_budget(*job, demand_bytes);
      // The running jobs will release their reservations, which count what they have written a second time.
      if (budget)
        job->grant_budget(*budget, has_space_waiter || std::ranges::any_of(jobs_, &JobRunner::is_running),
                          claimed_space);
      if (budget && job->get_wait() == JobWait::kSecondReplicas)
        has_changed |= grant_budgets_to_puts(*job, claimed_space);
      has_space_waiter |= job->is_waiting_for_space();
      if (job->is_waiting_for_space() || job->has_budget())
        claimed_space.restore_reservation(job->get_job_id(), job->get_required_space());
      if (job->is_waiting_for_budget()) {
        if (changes_exports(*job) && is_overtaken(*job)) record_exclusion(*job);
        // The space belongs to jobs without a budget, which may need one to end, or may never end.
        if (job->is_waiting_for_space() && std::ranges::none_of(jobs_, &JobRunner::has_budget) &&
            std::ranges::any_of(jobs_, &JobRunner::is_running))
          continue;
        // A large job that finds the main pool free waits for the disk space or the memory of small jobs.
        is_reserve_blocked_ |= demand_bytes || find_main_holder() == nullptr;
        is_main_blocked_ |= !demand_bytes;
        continue;
      }
    } else {
      job->start();
    }
    has_changed |= job->is_running() || job->is_finished();
  }
  return has_changed || move_repair_to_reserve() || preempt_for_deadline();
}

JobRunner* JobScheduler::choose_preempted_job(const JobRunner& job) const {
  const std::optional<std::size_t> demand_bytes = job.get_reserve_demand(reserve_bytes_);
  const std::size_t free_bytes = get_free_reserve_bytes();
  JobRunner* preempted_job = nullptr;
  for (JobRunner* other : jobs_) {
    if (!other->has_budget() || !is_preemptible(*other)) continue;
    const bool frees_budget =
        demand_bytes ? free_bytes < *demand_bytes && *demand_bytes <= free_bytes + other->get_budget().reserve_bytes()
                     : other->has_main_pool();
    if (frees_budget && ranks_.at(other) < ranks_.at(preempted_job != nullptr ? preempted_job : &job))
      preempted_job = other;
  }
  return preempted_job;
}

std::map<const JobRunner*, JobRunner*> JobScheduler::find_next_jobs() const {
  std::vector<JobRunner*> jobs = jobs_;
  std::ranges::sort(jobs, {}, [](const JobRunner* job) { return job->get_record().sequence(); });
  std::map<const JobRunner*, JobRunner*> next_jobs;
  std::map<std::string, JobRunner*> next_jobs_by_output;
  for (JobRunner* job : jobs) {
    JobRunner* next_job = job->is_waiting_for_budget() && is_eligible(*job) ? job : nullptr;
    for (const std::string& name : job->get_record().pending_names()) {
      if (next_job == nullptr && next_jobs_by_output.contains(name)) next_job = next_jobs_by_output.at(name);
    }
    if (next_job == nullptr && earlier_exports_.contains(job) && next_jobs.contains(earlier_exports_.at(job))) {
      next_job = next_jobs.at(earlier_exports_.at(job));
    }
    if (next_job == nullptr) continue;
    next_jobs[job] = next_job;
    next_jobs_by_output.try_emplace(job->get_output_name(), next_job);
  }
  return next_jobs;
}

bool JobScheduler::lacks_space(const JobRunner& job) const {
  // The space may be claimed by a job ahead of it.
  const auto is_short_of_space = [](const JobRunner* other) {
    return other->is_waiting_for_space() &&
           other->get_space_ledger().get_space_factor(other->get_job_id(), other->get_required_space()) < 1;
  };
  return job.is_waiting_for_space() &&
         std::any_of(jobs_.begin(), std::ranges::find(jobs_, &job) + 1, is_short_of_space);
}

bool JobScheduler::preempt_for_deadline() {
  if (std::ranges::any_of(jobs_, &JobRunner::is_suspending)) return false;
  std::map<const JobRunner*, JobRunner*> next_jobs;
  std::map<const JobRunner*, QueueWait> waits;
  for (JobRunner* job : jobs_) {
    if (job->get_request().deadline_seconds() == 0 || !job->is_waiting_for_budget()) continue;
    if (next_jobs.empty()) next_jobs = find_next_jobs();
    if (next_jobs.empty()) return false;
    JobRunner* const preempted_job = next_jobs.contains(job) ? choose_preempted_job(*next_jobs.at(job)) : nullptr;
    // A preempted sort keeps its space.
    if (preempted_job == nullptr || lacks_space(*next_jobs.at(job))) continue;
    if (waits.empty()) waits = estimate_waits();
    if (!would_miss_deadline(job->get_status(waits.at(job)))) continue;
    next_jobs.at(job)->mark_urgent();
    preempted_job->preempt(job->get_requested_job_id());
    return true;
  }
  return false;
}

std::map<const JobRunner*, QueueWait> JobScheduler::estimate_waits() const {
  QueueWait main_wait;
  std::optional<QueueWait> reserve_wait;
  std::map<std::string, QueueWait> waits_by_output;
  for (const JobRunner* job : jobs_) {
    if (!job->has_budget()) continue;
    const QueueWait wait = waits_by_output[job->get_output_name()] = get_wait_after(job->get_status());
    if (job->has_main_pool()) main_wait = wait;
    if (!reserve_wait || wait.seconds < reserve_wait->seconds) reserve_wait = wait;
  }
  QueueWait small_job_wait = reserve_wait.value_or(QueueWait());
  std::map<const JobRunner*, QueueWait> waits;
  for (const JobRunner* job : jobs_) {
    if (!job->is_waiting_for_budget()) continue;
    QueueWait& pool_wait = job->get_reserve_demand(reserve_bytes_) ? small_job_wait : main_wait;
    QueueWait& wait = waits[job] = pool_wait;
    for (const std::string& name : job->get_record().pending_names()) {
      wait = std::ranges::max(wait, waits_by_output[name], {}, &QueueWait::seconds);
    }
    const QueueWait end = waits_by_output[job->get_output_name()] = get_wait_after(job->get_status(wait));
    if (wait.seconds == pool_wait.seconds) pool_wait = end;
  }
  return waits;
}

}  // namespace pipesort::coordinator
