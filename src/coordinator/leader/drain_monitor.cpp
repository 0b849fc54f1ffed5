#include "coordinator/leader/drain_monitor.h"

#include <algorithm>
#include <utility>

#include "util/utf8.h"

namespace pipesort::coordinator {
namespace {

// An operator may move or delete the files by hand.
constexpr double kListingIntervalSeconds = 2;

}  // namespace

void DrainMonitor::handle_tick() {
  const WorkerMap& workers = cluster_.membership.get_workers();
  std::erase_if(earlier_job_ids_, [&](const auto& entry) {
    return !workers.contains(entry.first) || !workers.at(entry.first).is_draining;
  });
  for (const auto& [name, worker] : workers) {
    if (worker.is_draining) earlier_job_ids_.insert_or_assign(name, list_remaining_jobs(name));
    const bool has_no_exports = worker.is_draining && has_current_listing(name) && list_remaining_exports(name).empty();
    if (has_no_exports && !std::exchange(listings_.at(name).is_released, true))
      cluster_.exports.stage_worker_release(name);
    // A task may be changing its exports.
    if (!worker.is_draining || !worker.is_live || cluster_.tasks.has_tasks(name)) continue;
    if (has_no_exports) continue;
    request_listing(name);
    const auto staying = std::ranges::find_if(
        workers, [](const auto& entry) { return entry.second.is_live && !entry.second.is_draining; });
    if (staying != workers.end()) request_listing(staying->first);
  }
}

std::set<std::string> DrainMonitor::list_writing_jobs() const {
  std::set<std::string> job_ids;
  for (const auto& [job_id, job] : queue_.get_jobs()) {
    // A put or a sort keeps its files when a failover or a preemption returns it to the queue.
    const pb::JobStatus& status = job->get_record().status();
    const bool has_started =
        job->is_running() || status.phase() != "queued" || status.phases().size() > status.phases().count("queued");
    const bool writes_output = has_started && !job->is_finished() && job->get_output_dataset_id() != 0;
    // Other workers may write a repair's files to a worker that has no task. Each step lists its files when it ends.
    const bool writes_repaired_files =
        job->is_running() && job->get_request().has_repair() && status.phase() != "check";
    if (writes_output || writes_repaired_files) job_ids.insert(job_id);
  }
  return job_ids;
}

std::set<std::string> DrainMonitor::list_remaining_jobs(const std::string& worker) const {
  const auto earlier = earlier_job_ids_.find(worker);
  if (earlier == earlier_job_ids_.end()) return list_writing_jobs();
  if (earlier->second.empty()) return {};
  std::set<std::string> job_ids = list_writing_jobs();
  std::erase_if(job_ids, [&](const std::string& job_id) { return !earlier->second.contains(job_id); });
  return job_ids;
}

void DrainMonitor::request_listing(const std::string& worker) {
  Listing& listing = listings_[worker];
  const std::optional<std::uint64_t> version = cluster_.exports.find_settled_version();
  if (!version || listing.task_id || cluster_.term.get_seconds() < listing.next_start_seconds) return;
  listing.next_start_seconds = cluster_.term.get_seconds() + kListingIntervalSeconds;
  pb::TaskSpec spec;
  pb::ExportTask& task = *spec.mutable_dataset()->mutable_export_();
  task.set_step(pb::ExportTask::list);
  task.set_is_unexport(true);
  task.set_directory(".");
  task.set_max_unix_ms(INT64_MAX);
  const auto handle_report = [this, &listing, version](const pb::TaskReport& report) {
    if (report.state() == pb::TaskReport::running) return;
    cluster_.tasks.release_task(report.task_id());
    listing.task_id.reset();
    if (report.state() != pb::TaskReport::succeeded) return;
    const pb::ExportResult& result = report.dataset_result().export_();
    listing.directories_by_part_id.clear();
    for (const pb::FoundExport& found : result.exports()) {
      const pb::ExportGeneration* generation = cluster_.exports.find_generation(found);
      if (found.part_id() != 0 && (generation == nullptr || is_live_generation(*generation)))
        listing.directories_by_part_id[found.part_id()] = replace_invalid_utf8(found.name());
    }
    listing.skip_reasons = {result.skip_reasons().begin(), result.skip_reasons().end()};
    listing.version = version;
    listing.is_released = false;
  };
  listing.task_id =
      cluster_.tasks.start_task(cluster_.term.environment.generate_id(), worker, std::move(spec), handle_report);
}

void DrainMonitor::discard_listing(const std::string& worker) {
  if (!cluster_.membership.get_workers().contains(worker)) cluster_.exports.stage_worker_release(worker);
  if (const auto discarded = listings_.extract(worker))
    cluster_.tasks.release_task(discarded.mapped().task_id.value_or(0));
}

bool DrainMonitor::has_current_listing(const std::string& worker) const {
  const std::optional<std::uint64_t> version = cluster_.exports.find_settled_version();
  return version && listings_.contains(worker) && listings_.at(worker).version == version;
}

std::set<std::string> DrainMonitor::list_remaining_exports(const std::string& worker) const {
  std::set<std::string> directories;
  if (!listings_.contains(worker) || !cluster_.membership.get_workers().at(worker).is_draining) return directories;
  for (const auto& held : listings_.at(worker).directories_by_part_id) {
    const bool is_shared = std::ranges::any_of(listings_, [&](const auto& other) {
      return !cluster_.membership.get_workers().at(other.first).is_draining &&
             other.second.directories_by_part_id.contains(held.first);
    });
    if (!is_shared) directories.insert(held.second);
  }
  for (const std::string& reason : listings_.at(worker).skip_reasons) directories.insert("(unknown: " + reason + ")");
  return directories;
}

void DrainMonitor::fill_node_status(const WorkerInfo& worker, pb::NodeStatus& status) const {
  for (const std::string& name : cluster_.datasets.list_remaining_datasets(worker.name))
    status.add_remaining_datasets(name);
  for (const std::string& name : cluster_.datasets.list_dependent_datasets(worker.name))
    status.add_dependent_datasets(name);
  for (const std::string& job_id : list_remaining_jobs(worker.name)) status.add_remaining_jobs(job_id);
  const std::set<std::string> exports = list_remaining_exports(worker.name);
  // A listing that is under way may show that an export is shared.
  const bool is_listing =
      std::ranges::any_of(listings_, [](const auto& entry) { return entry.second.task_id.has_value(); });
  if (has_current_listing(worker.name) && !is_listing)
    status.mutable_remaining_exports()->Assign(exports.begin(), exports.end());
  if (!worker.is_live && !cluster_.membership.is_awaited(worker.name)) return;
  status.set_is_deleting(cluster_.collector.has_unsettled_command(worker.name));
  // The surplus files of a worker are known only while it is connected.
  const bool is_drained = cluster_.membership.is_connected(worker.name) && status.remaining_jobs().empty() &&
                          status.remaining_datasets().empty() && has_current_listing(worker.name) && exports.empty() &&
                          !cluster_.tasks.has_tasks(worker.name);
  status.set_state(is_drained ? pb::NodeStatus::drained : pb::NodeStatus::draining);
}

void DrainMonitor::refuse_remaining_exports(const std::string& worker) const {
  std::set<std::string> exports = cluster_.exports.list_exclusive_exports(worker);
  if (has_current_listing(worker)) exports.merge(list_remaining_exports(worker));
  if (exports.empty()) return;
  throw RefusedError(
      "worker {0} holds a part of the exports [{1}]: start it and run `nodes retire {0}`, or pass --force to give up "
      "those files",
      worker, fmt::join(exports, ", "));
}

void DrainMonitor::refuse_unavailable_datasets(const std::string& worker) const {
  const Membership& membership = cluster_.membership;
  if (!membership.get_workers().contains(worker) || membership.get_workers().at(worker).is_live) return;
  std::set<std::string> names;
  for (const DatasetPin& dataset : cluster_.datasets.list_all()) {
    if (dataset->get_replicas(worker).empty()) continue;
    if (dataset->is_condition_pending(membership) ||
        dataset->get_condition(membership).health == pb::DatasetStatus::unavailable) {
      names.insert(dataset->get_header().name());
    }
  }
  if (names.empty()) return;
  throw RefusedError(
      "worker {} holds files of the datasets [{}], which are unavailable or still being checked: start it, remove "
      "them, or pass --force to give up those files",
      worker, fmt::join(names, ", "));
}

}  // namespace pipesort::coordinator
