#include "coordinator/core/network_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

constexpr int kMaxMeasurementCount = 3;
constexpr double kRetrySeconds = 60;
// The registrations of a larger cluster lie further apart.
constexpr double kQuietSecondsPerWorker = 0.02;
constexpr double kMaxQuietSeconds = 2;
// A step takes at most 1.5 s, unless a worker is paused or cut off, or one machine runs hundreds of workers.
constexpr double kStepTimeoutSeconds = 4;
constexpr double kStepTimeoutSecondsPerWorker = 0.01;

}  // namespace

void NetworkMonitor::handle_tick(bool has_job) {
  const double now = term_.get_seconds();
  const WorkerMap& workers = membership_.get_workers();
  if (!task_ids_.empty()) {
    if (now >= step_deadline_seconds_) finish_step();
    return;
  }
  store_corrected_rates();
  std::erase_if(attempts_, [&](const auto& entry) { return !workers.contains(entry.first); });
  bool is_due = false;
  for (const WorkerInfo* worker : list_unmeasured_workers(kMaxMeasurementCount)) {
    is_due |= now >= get_attempts(*worker).due_seconds;
  }
  previous_tick_seconds_ = now;
  if (is_due && now >= quiet_until_seconds_ && !has_job && !membership_.is_awaiting_workers()) {
    start_measurement();
  }
}

bool NetworkMonitor::try_admit_job(bool has_running_job) {
  if (task_ids_.empty() && !has_running_job && lacks_most_rates()) start_measurement();
  if (!task_ids_.empty() && delays_jobs_) return false;
  release_tasks();
  return true;
}

bool NetworkMonitor::is_pending(bool has_job) const {
  return !task_ids_.empty() || (!has_job && !list_unmeasured_workers(/*max_attempt_count=*/1).empty());
}

bool NetworkMonitor::lacks_most_rates() const {
  return 2 * list_unmeasured_workers(/*max_attempt_count=*/1).size() >
         list_measurable_workers(membership_.get_workers()).size();
}

std::vector<const WorkerInfo*> NetworkMonitor::list_unmeasured_workers(int max_attempt_count) const {
  if (!term_.options.measures_network) return {};
  std::vector<const WorkerInfo*> workers = list_measurable_workers(membership_.get_workers());
  if (workers.size() < 2) return {};
  const bool has_uplinks = std::ranges::count(workers, workers.front()->rack, &WorkerInfo::rack) < std::ssize(workers);
  std::erase_if(workers, [&](const WorkerInfo* worker) {
    const auto entry = attempts_.find(worker->name);
    const bool is_exhausted = entry != attempts_.end() && entry->second.incarnation == worker->incarnation &&
                              entry->second.count >= max_attempt_count;
    const bool lacks_uplink = has_uplinks && !worker->rack.empty() && worker->hardware.uplink_bytes_per_second() == 0;
    return is_exhausted || (worker->hardware.link_bytes_per_second() > 0 && !lacks_uplink);
  });
  return workers;
}

NetworkMonitor::Attempts& NetworkMonitor::get_attempts(const WorkerInfo& worker) {
  Attempts& attempts = attempts_[worker.name];
  if (attempts.incarnation == worker.incarnation) return attempts;
  const auto worker_count = static_cast<double>(membership_.get_workers().size());
  // The worker has registered at some time since the previous tick, so a small cluster need not wait for the next one.
  quiet_until_seconds_ = previous_tick_seconds_ + std::min(kMaxQuietSeconds, kQuietSecondsPerWorker * worker_count);
  return attempts = {.incarnation = worker.incarnation};
}

void NetworkMonitor::store_corrected_rates() {
  for (const WorkerInfo* worker : list_measurable_workers(membership_.get_workers())) {
    const double rate = worker->hardware.uplink_bytes_per_second();
    StoredUplink& stored = stored_uplinks_[worker->name];
    // A first or lower rate has come from the worker.
    if (stored.bytes_per_second == 0 || rate < stored.bytes_per_second) stored.bytes_per_second = rate;
    if (stored.task_id != 0 || !is_slow(stored.bytes_per_second, rate)) continue;
    pb::TaskSpec spec;
    pb::CalibrateTask& task = *spec.mutable_dataset()->mutable_calibrate();
    task.set_step(pb::CalibrateTask::store_uplink);
    task.set_uplink_bytes_per_second(rate);
    const auto on_report = [this, &stored](const pb::TaskReport& report) {
      if (report.state() != pb::TaskReport::running) tasks_.release_task(std::exchange(stored.task_id, 0));
    };
    stored = {rate, tasks_.start_task(term_.environment.generate_id(), worker->name, std::move(spec), on_report)};
  }
}

void NetworkMonitor::start_measurement() {
  delays_jobs_ = lacks_most_rates();
  measured_workers_.clear();
  for (const WorkerInfo* worker : list_unmeasured_workers(kMaxMeasurementCount)) {
    get_attempts(*worker);
    measured_workers_.push_back(worker->name);
  }
  const std::vector<const WorkerInfo*> workers = list_measurable_workers(membership_.get_workers());
  const auto get_rate = [](const WorkerInfo* worker) { return worker->hardware.link_bytes_per_second(); };
  std::vector<double> rates(workers.size());
  std::ranges::transform(workers, rates.begin(), get_rate);
  const double max_rate = std::ranges::max(rates);
  MeasurementTasks all_specs = plan_link_measurement(workers);
  MeasurementTasks specs;
  for (const WorkerInfo* worker : workers) {
    // A low rate may be that of an early worker, whose machine or peers were still busy starting.
    if (get_rate(worker) > 0 && !is_slow(get_rate(worker), max_rate)) continue;
    (specs[worker->name] = all_specs.at(worker->name)).mutable_calibrate()->set_is_quick(true);
  }
  start_step(pb::CalibrateTask::link, specs);
}

void NetworkMonitor::start_step(pb::CalibrateTask::Step step, const MeasurementTasks& specs) {
  step_ = step;
  step_deadline_seconds_ =
      term_.get_seconds() + kStepTimeoutSeconds + kStepTimeoutSecondsPerWorker * static_cast<double>(specs.size());
  uplink_shares_.clear();
  if (specs.empty()) return finish_step();
  for (const auto& [worker, dataset_spec] : specs) {
    pb::TaskSpec spec;
    *spec.mutable_dataset() = dataset_spec;
    task_ids_[worker] = tasks_.start_task(term_.environment.generate_id(), worker, std::move(spec),
                                          std::bind_front(&NetworkMonitor::handle_report, this, worker));
  }
}

void NetworkMonitor::handle_report(const std::string& worker, const pb::TaskReport& report) {
  if (report.state() == pb::TaskReport::running) return;
  uplink_shares_[worker] = report.dataset_result().uplink_share_bytes_per_second();
  tasks_.release_task(task_ids_.extract(worker).mapped());
  if (task_ids_.empty()) finish_step();
}

void NetworkMonitor::finish_step() {
  release_tasks();
  const std::vector<const WorkerInfo*> workers = list_measurable_workers(membership_.get_workers());
  if (step_ == pb::CalibrateTask::link) return start_step(pb::CalibrateTask::uplink, plan_uplink_measurement(workers));
  if (step_ == pb::CalibrateTask::uplink) {
    return start_step(pb::CalibrateTask::store_uplink, plan_uplink_storage(workers, uplink_shares_));
  }
  for (const std::string& worker : measured_workers_) {
    ++attempts_.at(worker).count;
    attempts_.at(worker).due_seconds = term_.get_seconds() + kRetrySeconds;
  }
  term_.record_event("", "network_measured",
                     fmt::format("worker_count={} were measured, and unmeasured_count={} still lack a rate",
                                 measured_workers_.size(), list_unmeasured_workers(INT32_MAX).size()));
}

void NetworkMonitor::release_tasks() {
  for (const auto& [worker, task_id] : std::exchange(task_ids_, {})) tasks_.release_task(task_id);
}

}  // namespace pipesort::coordinator
