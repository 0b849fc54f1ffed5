#include "coordinator/leader/drain_monitor.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

// An operator may move or delete the files by hand.
constexpr double kListingIntervalSeconds = 2;

}  // namespace

void DrainMonitor::handle_tick() {
  const WorkerMap& workers = cluster_.membership.get_workers();
  for (const auto& [name, worker] : workers) {
    if (has_current_listing(name)) cluster_.exports.set_remaining_exports(name, list_remaining_exports(name));
    // A task may be changing its exports.
    if (!worker.is_draining || !worker.is_live || cluster_.tasks.has_tasks(name)) continue;
    if (has_current_listing(name) && list_remaining_exports(name).empty()) continue;
    request_listing(name);
    const auto staying = std::ranges::find_if(
        workers, [](const auto& entry) { return entry.second.is_live && !entry.second.is_draining; });
    if (staying != workers.end()) request_listing(staying->first);
  }
}

void DrainMonitor::request_listing(const std::string& worker) {
  Listing& listing = listings_[worker];
  const std::optional<std::uint64_t> attempt = cluster_.exports.find_settled_attempt();
  if (!attempt || listing.task_id || cluster_.term.get_seconds() < listing.next_start_seconds) return;
  listing.next_start_seconds = cluster_.term.get_seconds() + kListingIntervalSeconds;
  pb::TaskSpec spec;
  pb::ExportTask& task = *spec.mutable_dataset()->mutable_export_();
  task.set_mode(pb::ExportTask::unexport);
  task.set_step(pb::ExportTask::list);
  task.set_directory(".");
  task.set_max_unix_ms(INT64_MAX);
  const auto handle_report = [this, &listing, attempt](const pb::TaskReport& report) {
    if (report.state() == pb::TaskReport::running) return;
    cluster_.tasks.release_task(report.task_id());
    listing.task_id.reset();
    if (report.state() != pb::TaskReport::succeeded) return;
    const auto& exports = report.dataset_result().held_exports();
    listing.directories_by_hash = {exports.begin(), exports.end()};
    const auto& reasons = report.dataset_result().export_skip_reasons();
    listing.skip_reasons = {reasons.begin(), reasons.end()};
    listing.attempt = attempt;
  };
  listing.task_id =
      cluster_.tasks.start_task(cluster_.term.environment.generate_id(), worker, std::move(spec), handle_report);
}

void DrainMonitor::discard_listing(const std::string& worker) {
  const WorkerMap& workers = cluster_.membership.get_workers();
  if (!workers.contains(worker) || !workers.at(worker).is_draining) cluster_.exports.set_remaining_exports(worker, {});
  if (const auto discarded = listings_.extract(worker))
    cluster_.tasks.release_task(discarded.mapped().task_id.value_or(0));
}

bool DrainMonitor::has_current_listing(const std::string& worker) const {
  const std::optional<std::uint64_t> attempt = cluster_.exports.find_settled_attempt();
  return attempt && listings_.contains(worker) && listings_.at(worker).attempt == attempt;
}

std::set<std::string> DrainMonitor::list_remaining_exports(const std::string& worker) const {
  std::set<std::string> directories;
  if (!listings_.contains(worker) || !cluster_.membership.get_workers().at(worker).is_draining) return directories;
  for (const auto& held : listings_.at(worker).directories_by_hash) {
    const bool is_shared = std::ranges::any_of(listings_, [&](const auto& other) {
      return !cluster_.membership.get_workers().at(other.first).is_draining &&
             other.second.directories_by_hash.contains(held.first);
    });
    if (!is_shared) directories.insert(held.second);
  }
  for (const std::string& reason : listings_.at(worker).skip_reasons) directories.insert("(unknown: " + reason + ")");
  return directories;
}

void DrainMonitor::fill_node_status(const WorkerInfo& worker, pb::NodeStatus& status) const {
  for (const DatasetPin& dataset : cluster_.datasets.list_all()) {
    if (dataset->is_condition_pending(cluster_.membership) ||
        dataset->get_condition(cluster_.membership).needed_draining_workers.contains(worker.name) ||
        cluster_.datasets.has_surplus_files(dataset->get_id(), worker.name)) {
      status.add_remaining_datasets(dataset->get_header().name());
    }
  }
  const std::set<std::string> exports = list_remaining_exports(worker.name);
  // A listing that is under way may show that an export is shared.
  const bool is_listing =
      std::ranges::any_of(listings_, [](const auto& entry) { return entry.second.task_id.has_value(); });
  if (has_current_listing(worker.name) && !is_listing)
    status.mutable_remaining_exports()->Assign(exports.begin(), exports.end());
  if (!worker.is_live) return;
  status.set_is_deleting(cluster_.collector.has_unsettled_command(worker.name));
  const bool is_drained = status.remaining_datasets().empty() && has_current_listing(worker.name) && exports.empty() &&
                          !cluster_.tasks.has_tasks(worker.name);
  status.set_state(is_drained ? pb::NodeStatus::drained : pb::NodeStatus::draining);
}

void DrainMonitor::refuse_remaining_exports(const std::string& worker) const {
  const std::set<std::string> exports =
      has_current_listing(worker) ? list_remaining_exports(worker) : cluster_.exports.get_remaining_exports(worker);
  if (exports.empty()) return;
  throw RefusedError(
      "worker {0} holds a part of the exports [{1}]: start it and run `nodes retire {0}`, or pass --force to give up "
      "those files",
      worker, fmt::join(exports, ", "));
}

}  // namespace pipesort::coordinator
