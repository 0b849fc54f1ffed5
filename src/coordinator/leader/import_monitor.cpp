#include "coordinator/leader/import_monitor.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

constexpr double kMaxIntervalSeconds = 60;
constexpr double kMinIntervalSeconds = 1;
// The end of an outage is noticed within this fraction of its duration.
constexpr double kOutageIntervalFraction = 1.0 / 16;
// Bounds the size of a task and of its report.
constexpr std::size_t kMaxFilesPerTask = 2048;

// A repair may have replaced the replica by a managed one since the check began.
bool has_imported_replica(const DatasetPin& dataset, std::uint64_t file_id, const std::string& worker) {
  const pb::DataFile* file = dataset ? dataset->find_file(file_id) : nullptr;
  return file != nullptr && std::ranges::any_of(file->replicas(), [&](const pb::Replica& replica) {
           return replica.worker() == worker && replica.has_imported();
         });
}

}  // namespace

void ImportMonitor::handle_tick() {
  const WorkerMap& workers = cluster_.membership.get_workers();
  std::erase_if(checks_, [&](const auto& entry) { return !workers.contains(entry.first); });
  for (const auto& [name, worker] : workers) start_check_if_due(worker, checks_[name]);
}

std::uint64_t ImportMonitor::request_check(ImportCheckScope scope) {
  ++request_count_;
  for (const auto& [name, worker] : cluster_.membership.get_workers()) {
    WorkerCheck& check = checks_[name];
    const bool is_suspect = check.first_failure_seconds || check.was_outdated || is_outdated(worker, check);
    if (scope == ImportCheckScope::kSuspectWorkers && !is_suspect) continue;
    check.requested_number = request_count_;
    start_check_if_due(worker, check);
  }
  return request_count_;
}

bool ImportMonitor::is_checked(std::uint64_t request_number) const {
  return std::ranges::none_of(checks_, [&](const auto& entry) {
    const WorkerCheck& check = entry.second;
    return check.finished_number < std::min(request_number, check.requested_number) &&
           cluster_.membership.is_connected(entry.first);
  });
}

bool ImportMonitor::is_outdated(const WorkerInfo& worker, const WorkerCheck& check) {
  return worker.incarnation != check.incarnation || worker.bad_file_ids.size() != check.known_bad_count;
}

void ImportMonitor::start_check_if_due(const WorkerInfo& worker, WorkerCheck& check) {
  const bool is_due = check.requested_number > check.finished_number || is_outdated(worker, check) ||
                      cluster_.term.get_seconds() >= check.due_seconds;
  if (!is_due || check.task_id != 0 || !worker.is_live) return;
  check.was_outdated = is_outdated(worker, check);
  check.started_number = request_count_;
  check.incarnation = worker.incarnation;
  check.known_bad_count = worker.bad_file_ids.size();
  check.has_failure = false;
  check.replica_index = 0;
  for (const DatasetPin& dataset : cluster_.datasets.list_all()) {
    // Only an import lacks a checksum.
    if (!dataset->get_header().has_checksum()) check.pending_dataset_ids.push_back(dataset->get_id());
  }
  continue_check(worker, check);
}

void ImportMonitor::continue_check(const WorkerInfo& worker, WorkerCheck& check) {
  pb::TaskSpec spec;
  *spec.mutable_dataset()->mutable_confirm() = take_next_files(worker, check);
  if (!check.files.empty()) {
    check.task_id = cluster_.term.environment.generate_id();
    cluster_.tasks.add_task({.task_id = check.task_id,
                             .worker = worker.name,
                             .incarnation = worker.incarnation,
                             .build_spec = [spec = std::move(spec)]() mutable -> pb::TaskSpec& { return spec; },
                             .callback = std::bind_front(&ImportMonitor::handle_report, this, worker.name)});
    return;
  }
  const double now = cluster_.term.get_seconds();
  check.was_outdated = false;
  check.finished_number = check.started_number;
  check.due_seconds = now + kMaxIntervalSeconds;
  if (check.has_failure) {
    check.first_failure_seconds = check.first_failure_seconds.value_or(now);
    const double outage_seconds = now - *check.first_failure_seconds;
    check.due_seconds =
        now + std::clamp(outage_seconds * kOutageIntervalFraction, kMinIntervalSeconds, kMaxIntervalSeconds);
  } else {
    check.first_failure_seconds.reset();
  }
}

pb::ConfirmTask ImportMonitor::take_next_files(const WorkerInfo& worker, WorkerCheck& check) const {
  pb::ConfirmTask task;
  check.files.clear();
  for (; !check.pending_dataset_ids.empty(); check.pending_dataset_ids.pop_front(), check.replica_index = 0) {
    const DatasetPin dataset = cluster_.datasets.find_by_id(check.pending_dataset_ids.front());
    if (!dataset) continue;
    const std::span<const Dataset::HeldReplica> replicas = dataset->get_replicas(worker.name);
    for (; check.replica_index < replicas.size(); ++check.replica_index) {
      if (check.files.size() == kMaxFilesPerTask) return task;
      const Dataset::HeldReplica& held = replicas[check.replica_index];
      if (!held.replica->has_imported()) continue;
      pb::DataFile& file = *task.add_files();
      file.set_id(held.file_id);
      *file.add_replicas() = *held.replica;
      check.files[held.file_id] = {dataset->get_id(), worker.bad_file_ids.contains(held.file_id)};
    }
  }
  return task;
}

void ImportMonitor::handle_report(const std::string& name, const pb::TaskReport& report) {
  if (report.state() == pb::TaskReport::running) return;
  const WorkerInfo& worker = cluster_.membership.get_workers().at(name);
  WorkerCheck& check = checks_.at(name);
  cluster_.tasks.release_task(std::exchange(check.task_id, 0));
  if (report.state() == pb::TaskReport::succeeded) {
    apply_result(worker, check, report.dataset_result());
  } else {
    check.has_failure = true;
    check.pending_dataset_ids.clear();
  }
  continue_check(worker, check);
  if (check.task_id != 0) return;
  cluster_.term.environment.notify_imports_checked();
  if (check.requested_number > check.finished_number) start_check_if_due(worker, check);
}

void ImportMonitor::apply_result(const WorkerInfo& worker, WorkerCheck& check, const pb::DatasetTaskResult& result) {
  std::map<std::uint64_t, std::string_view> failures;
  for (const pb::FileResult& file : result.files()) failures[file.file_id()] = file.failure();
  check.has_failure |= !failures.empty();
  std::vector<std::string_view> new_failures;
  std::size_t restored_count = 0;
  for (const auto& [file_id, file] : check.files) {
    const bool is_bad = failures.contains(file_id);
    if (is_bad == worker.bad_file_ids.contains(file_id) || (!is_bad && !file.was_bad) ||
        !has_imported_replica(cluster_.datasets.find_by_id(file.dataset_id), file_id, worker.name)) {
      continue;
    }
    cluster_.membership.get_damage().set_replica_bad(worker.name, file_id, is_bad);
    if (is_bad) {
      new_failures.push_back(failures.at(file_id));
    } else {
      ++restored_count;
    }
  }
  for (const pb::FileResult& file : result.files())
    cluster_.membership.get_damage().record_import_failure(worker.name, file);
  check.known_bad_count += new_failures.size() - restored_count;
  if (!new_failures.empty()) {
    cluster_.term.record_event("", "imported_files_lost",
                               fmt::format("worker {} cannot read file_count={}, among them {}", worker.name,
                                           new_failures.size(), new_failures.front()));
  }
  if (restored_count > 0) {
    cluster_.term.record_event("", "imported_files_restored",
                               fmt::format("worker {} can read file_count={} again", worker.name, restored_count));
  }
}

}  // namespace pipesort::coordinator
