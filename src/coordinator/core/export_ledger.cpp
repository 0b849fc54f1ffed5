#include "coordinator/core/export_ledger.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "util/logging.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxCleanupCount = 10'000;
constexpr std::size_t kMaxReferenceWorkerCount = 3;
// An inspection that takes longer outdates the answers of the other reference workers.
constexpr double kMaxInspectionSeconds = 2;
constexpr double kMinRetrySeconds = 1;
constexpr double kMaxRetrySeconds = 600;

void add_distinct_ids(google::protobuf::RepeatedField<std::uint64_t>& ids,
                      const google::protobuf::RepeatedField<std::uint64_t>& added_ids) {
  std::set<std::uint64_t> distinct_ids(ids.begin(), ids.end());
  distinct_ids.insert(added_ids.begin(), added_ids.end());
  ids.Assign(distinct_ids.begin(), distinct_ids.end());
}

// Up to release 0.4.1, a revocation named the job instead of its attempt. A removal of those releases has no
// inspected_export_ids, so it deletes no confirmed export.
void migrate_cleanup_task(pb::ExportTask& task) {
  if (!task.unsuccessful_job_ids().empty() && task.step() == pb::ExportTask::revoke) {
    task.add_unsuccessful_attempts(task.marker().attempt() - 1);
  }
  task.clear_unsuccessful_job_ids();
}

pb::TaskSpec make_task_spec(pb::ExportTask task) {
  pb::TaskSpec spec;
  spec.set_job_id(task.marker().job_id());
  *spec.mutable_dataset()->mutable_export_() = std::move(task);
  return spec;
}

// Returns whether the job of `replacement` may have turned an export that `task` has inspected into a backup.
bool may_have_retired_any(const pb::ExportTask& replacement, const pb::ExportTask& task) {
  const auto& export_ids = replacement.inspected_export_ids();
  return replacement.has_begun_publication() &&
         std::ranges::find_first_of(export_ids, task.inspected_export_ids()) != export_ids.end();
}

std::int64_t get_marker_ctime_ms(const pb::ExportCleanup& cleanup, const std::string& worker) {
  const auto entry = cleanup.marker_ctimes_ms().find(worker);
  return entry == cleanup.marker_ctimes_ms().end() ? 0 : entry->second;
}

void raise_marker_ctime(pb::ExportCleanup& cleanup, const std::string& worker, std::int64_t ctime_ms) {
  if (ctime_ms > get_marker_ctime_ms(cleanup, worker)) (*cleanup.mutable_marker_ctimes_ms())[worker] = ctime_ms;
}

bool may_retry_help(const pb::TaskReport& report) {
  return report.state() == pb::TaskReport::succeeded ? !report.dataset_result().export_skip_reasons().empty()
                                                     : report.failure().cause() != pb::TaskFailure::permanent;
}

}  // namespace

pb::ExportTask make_export_search(pb::ExportTask::Step step) {
  pb::ExportTask task;
  task.set_mode(pb::ExportTask::unexport);
  task.set_step(step);
  task.set_directory(".");
  task.set_max_unix_ms(INT64_MAX);
  return task;
}

ExportLedger::ExportLedger(TermState& term, const Membership& membership, TaskDispatcher& tasks,
                           const catalog::CatalogEntries& entries)
    : term_(term), membership_(membership), tasks_(tasks), holders_(term.catalog, entries) {
  const auto entry = entries.find(kExportLedgerKey);
  if (entry == entries.end()) return;
  const auto ledger = parse_catalog_entry<pb::ExportLedgerRecord>(*entry);
  last_attempt_ = ledger.last_attempt();
  marker_ctimes_ms_ = {ledger.marker_ctimes_ms().begin(), ledger.marker_ctimes_ms().end()};
  for (const auto& [worker, directories] : ledger.remaining_exports()) {
    remaining_exports_[worker] = {directories.names().begin(), directories.names().end()};
  }
  for (const pb::ExportCleanup& record : ledger.cleanups()) {
    Cleanup& cleanup = cleanups_[record.task().marker().attempt()] = {record, {}};
    cleanup.record.clear_workers();
    migrate_cleanup_task(*cleanup.record.mutable_task());
    for (const std::string& worker : record.workers()) cleanup.workers[worker];
  }
}

std::set<std::uint64_t> ExportLedger::list_unsuccessful_attempts() const {
  std::set<std::uint64_t> attempts;
  for (const auto& entry : cleanups_) {
    const pb::ExportTask& task = entry.second.record.task();
    attempts.insert(task.unsuccessful_attempts().begin(), task.unsuccessful_attempts().end());
  }
  return attempts;
}

std::set<std::uint64_t> ExportLedger::list_removed_part_ids() const {
  std::set<std::uint64_t> part_ids;
  for (const auto& [attempt, cleanup] : cleanups_) {
    // The backups exist until that cleanup has ended.
    if (cleanups_.contains(attempt + 1)) continue;
    part_ids.insert(cleanup.record.task().removed_part_ids().begin(), cleanup.record.task().removed_part_ids().end());
  }
  return part_ids;
}

std::set<std::uint64_t> ExportLedger::list_changing_export_ids() const {
  std::set<std::uint64_t> export_ids;
  for (const std::uint64_t attempt : list_unsuccessful_attempts())
    export_ids.insert({attempt, get_id_of_copies(attempt)});
  for (const auto& entry : cleanups_) {
    const pb::ExportTask& task = entry.second.record.task();
    if (task.step() == pb::ExportTask::revoke && !task.has_begun_publication()) continue;
    for (const std::uint64_t export_id : task.inspected_export_ids()) {
      export_ids.insert(export_id);
      if (!task.inspected_copy_ids().empty()) export_ids.insert(get_id_of_copies(export_id));
    }
  }
  return export_ids;
}

RemovedExportsByWorker ExportLedger::list_removed_exports(const std::string& directory) const {
  RemovedExportsByWorker removed_exports;
  for (const auto& [attempt, cleanup] : cleanups_) {
    const pb::ExportTask& removal = cleanup.record.task();
    if (!cleanup.record.has_job_ended()) continue;
    if (removal.mode() != pb::ExportTask::unexport || removal.directory() != directory) continue;
    for (const std::uint64_t export_id : removal.inspected_export_ids()) {
      for (const auto& entry : cleanup.workers)
        removed_exports[entry.first][export_id] = get_marker_ctime_ms(cleanup.record, entry.first);
    }
  }
  return removed_exports;
}

std::map<std::uint64_t, ExportLedger::Cleanup>::iterator ExportLedger::find_running_job(const std::string& job_id) {
  return std::ranges::find_if(cleanups_, [&](const auto& entry) {
    return !entry.second.record.has_job_ended() && entry.second.record.task().marker().job_id() == job_id;
  });
}

// The clock keeps the order if the catalog is restored.
std::uint64_t ExportLedger::get_next_attempt() const {
  return std::max<std::uint64_t>(last_attempt_ + 1, term_.environment.get_unix_ms());
}

// The numbers stay ahead of the clock after a leader whose clock was ahead, so they do not measure the current time.
std::int64_t ExportLedger::get_max_attempt_of_age(std::int64_t age_ms) const {
  return age_ms == 0 ? static_cast<std::int64_t>(get_next_attempt()) : term_.environment.get_unix_ms() - age_ms;
}

std::optional<std::uint64_t> ExportLedger::find_settled_attempt() const {
  const bool is_settled =
      std::ranges::all_of(cleanups_, [](const auto& entry) { return entry.second.record.has_job_ended(); });
  return is_settled ? std::optional(last_attempt_) : std::nullopt;
}

std::uint64_t ExportLedger::begin_attempt(pb::ExportTask task, const WorkersByExportId& holders,
                                          const MarkerCtimes& inspected_ctimes_ms) {
  pb::ExportCleanup record;
  if (const auto earlier = find_running_job(task.marker().job_id()); earlier != cleanups_.end()) {
    const pb::ExportTask& earlier_task = earlier->second.record.task();
    add_distinct_ids(*task.mutable_inspected_export_ids(), earlier_task.inspected_export_ids());
    add_distinct_ids(*task.mutable_inspected_copy_ids(), earlier_task.inspected_copy_ids());
    add_distinct_ids(*task.mutable_inspected_original_ids(), earlier_task.inspected_original_ids());
    *record.mutable_reference_workers() = earlier->second.record.reference_workers();
    *record.mutable_marker_ctimes_ms() = earlier->second.record.marker_ctimes_ms();
    task.set_has_begun_publication(earlier_task.has_begun_publication());
    cleanups_.erase(earlier);
  } else if (cleanups_.size() >= kMaxCleanupCount) {
    std::vector<std::string> workers;
    for (const auto& entry : cleanups_.begin()->second.workers) workers.push_back(entry.first);
    throw RefusedError(
        "max_cleanup_count={} cleanups of exports are pending, the oldest on workers [{}]: start them and repair their "
        "export roots, or run `nodes remove`",
        kMaxCleanupCount, fmt::join(workers, ", "));
  }
  const std::uint64_t attempt = get_next_attempt();
  // That number is for the revocation of this attempt.
  last_attempt_ = attempt + 1;

  for (const auto& [export_id, workers] : holders) {
    auto& names = *(*record.mutable_reference_workers())[export_id].mutable_names();
    for (const std::string& worker : workers) {
      if (std::cmp_less(names.size(), kMaxReferenceWorkerCount) && std::ranges::count(names, worker) == 0)
        *names.Add() = worker;
    }
  }
  if (!task.inspected_export_ids().empty()) {
    // A worker's clock may have been ahead, and been set back since.
    for (const auto& [worker, ctime_ms] : marker_ctimes_ms_)
      raise_marker_ctime(record, worker, std::min(ctime_ms, term_.environment.get_unix_ms()));
    for (const auto& [worker, ctime_ms] : inspected_ctimes_ms) raise_marker_ctime(record, worker, ctime_ms);
  }
  Cleanup& cleanup = cleanups_[attempt] = {std::move(record), {}, holders};
  pb::ExportTask& revocation = *cleanup.record.mutable_task() = task;
  revocation.set_step(task.mode() == pb::ExportTask::unexport ? pb::ExportTask::remove : pb::ExportTask::revoke);
  revocation.mutable_marker()->set_attempt(attempt + 1);
  for (const auto& entry : membership_.get_workers()) cleanup.workers[entry.first];
  stage_record();
  term_.catalog.commit();
  return attempt;
}

void ExportLedger::begin_publication(const std::string& job_id) {
  pb::ExportTask& revocation = *find_running_job(job_id)->second.record.mutable_task();
  revocation.set_has_begun_publication(true);
  revocation.add_unsuccessful_attempts(revocation.marker().attempt() - 1);
  stage_record();
  term_.catalog.commit();
}

void ExportLedger::stage_success(const std::string& job_id, const std::set<std::string>& completed_workers,
                                 const ExportParts& inspected_parts) {
  Cleanup& cleanup = find_running_job(job_id)->second;
  pb::ExportTask& task = *cleanup.record.mutable_task();
  holders_.stage_removal(task);
  if (task.has_begun_publication()) task.mutable_unsuccessful_attempts()->RemoveLast();
  if (task.mode() == pb::ExportTask::replace || !task.base_job_id().empty() || !task.removed_exports().empty()) {
    // It takes the number of the revocation.
    Cleanup& discard = cleanups_[task.marker().attempt()] = {cleanup.record, {}};
    discard.record.mutable_task()->set_step(pb::ExportTask::discard);
    discard.record.set_has_job_ended(true);
    for (const std::string& worker : completed_workers) discard.workers[worker];
  }
  task.set_step(pb::ExportTask::remove);
  task.mutable_marker()->set_attempt(task.marker().attempt() - 1);
  for (const std::string& worker : completed_workers) cleanup.workers.erase(worker);
  // A reference worker with a pending cleanup cannot be asked, so holders that have completed theirs are added.
  for (const auto& [export_id, workers] : cleanup.holders) {
    auto& names = *(*cleanup.record.mutable_reference_workers())[export_id].mutable_names();
    const auto is_completed = [&](const std::string& name) { return completed_workers.contains(name); };
    for (const std::string& worker : workers) {
      if (std::cmp_greater_equal(std::ranges::count_if(names, is_completed), kMaxReferenceWorkerCount)) break;
      if (is_completed(worker) && std::ranges::count(names, worker) == 0) *names.Add() = worker;
    }
  }
  std::set<std::uint64_t> part_ids;
  for (const auto& [worker, part_id] : inspected_parts) {
    if (part_id != 0 && completed_workers.contains(worker)) part_ids.insert(part_id);
  }
  task.mutable_removed_part_ids()->Assign(part_ids.begin(), part_ids.end());
}

void ExportLedger::set_marker_ctimes(const MarkerCtimes& ctimes_ms) {
  // A maximum would stay in the future after the correction of a clock that was ahead.
  for (const auto& [worker, ctime_ms] : ctimes_ms) marker_ctimes_ms_[worker] = ctime_ms;
  has_changed_ = true;
}

void ExportLedger::stage_job_end(const std::string& job_id) {
  const auto entry = find_running_job(job_id);
  if (entry == cleanups_.end()) return;
  entry->second.holders.clear();
  entry->second.record.set_has_job_ended(true);
  entry->second.record.set_leader_revision(term_.leader_revision);
  entry->second.record.set_has_ended_before_registration(membership_.may_catalog_be_outdated());
  stage_record();
  term_.catalog.run_after_commit([this] { handle_tick(); });
}

void ExportLedger::set_remaining_exports(const std::string& worker, std::set<std::string> directories) {
  if (get_remaining_exports(worker) == directories) return;
  remaining_exports_[worker] = std::move(directories);
  has_changed_ = true;
}

std::set<std::string> ExportLedger::get_remaining_exports(const std::string& worker) const {
  const auto entry = remaining_exports_.find(worker);
  return entry == remaining_exports_.end() ? std::set<std::string>() : entry->second;
}

void ExportLedger::handle_registration(const std::string& worker) {
  for (auto& [attempt, cleanup] : cleanups_) {
    const auto entry = cleanup.workers.find(worker);
    if (entry == cleanup.workers.end()) continue;
    entry->second = {.task_id = entry->second.task_id};
    start_task(attempt, worker);
  }
}

void ExportLedger::handle_tick() {
  for (auto& [attempt, cleanup] : cleanups_) {
    if (!cleanup.record.has_job_ended()) continue;
    has_changed_ |= std::erase_if(cleanup.workers, [this](const auto& entry) {
                      return !entry.second.task_id && !membership_.get_workers().contains(entry.first);
                    }) > 0;
    for (const auto& entry : cleanup.workers) start_task(attempt, entry.first);
  }
  if (has_changed_) stage_record();
}

void ExportLedger::start_task(std::uint64_t attempt, const std::string& worker) {
  Cleanup& cleanup = cleanups_.at(attempt);
  Progress& progress = cleanup.workers.at(worker);
  if (!cleanup.record.has_job_ended() || progress.task_id || term_.get_seconds() < progress.start_seconds) return;
  if (!membership_.get_workers().at(worker).is_live) return;
  if (cleanup.record.task().step() != pb::ExportTask::remove) return start_cleanup(attempt, worker);
  // An earlier revocation may be changing the ctime of the export.
  const bool awaits_rollback = std::any_of(cleanups_.begin(), cleanups_.find(attempt), [&](const auto& entry) {
    const Cleanup& earlier = entry.second;
    return earlier.record.task().step() == pb::ExportTask::revoke && earlier.workers.contains(worker) &&
           earlier.workers.at(worker).task_id && may_have_retired_any(earlier.record.task(), cleanup.record.task());
  });
  if (awaits_rollback) return;
  // A restore that skips equal files, as rsync does, leaves no trace on `worker`, so reference workers are asked first.
  const auto is_inspected = [&](const std::string& name) { return progress.inspected_workers.contains(name); };
  const auto has_failed = [&](const std::string& name) { return progress.failed_workers.contains(name); };
  const auto is_pending = [&](const std::string& name) { return cleanup.workers.contains(name); };
  std::string reference_worker;
  for (const auto& [export_id, workers] : cleanup.record.reference_workers()) {
    std::vector<std::string> names = list_reference_workers(cleanup, workers);
    if (names.empty()) continue;
    const bool needs_all = std::ranges::any_of(names, is_pending);
    std::erase_if(names, [&](const std::string& name) {
      return !is_inspected(name) && !membership_.get_workers().at(name).is_live;
    });
    // The answers so far will be outdated when one of them returns.
    if (names.empty()) {
      progress.failed_workers.clear();
      progress.late_workers.clear();
      return progress.inspected_workers.clear();
    }
    // Only a holder that has run its cleanup can answer in place of one whose inspection has failed.
    if (needs_all ? std::ranges::any_of(names, has_failed) : std::ranges::all_of(names, has_failed))
      return schedule_retry(progress);
    if (const auto next = std::ranges::find_if_not(names, is_inspected); next != names.end()) reference_worker = *next;
  }
  if (reference_worker.empty()) return start_cleanup(attempt, worker);
  pb::ExportTask inspection = cleanup.record.task();
  inspection.set_mode(pb::ExportTask::unexport);
  inspection.set_step(pb::ExportTask::inspect);
  progress.inspection_start_seconds = term_.get_seconds();
  progress.task_id =
      tasks_.start_task(term_.environment.generate_id(), reference_worker, make_task_spec(std::move(inspection)),
                        std::bind_front(&ExportLedger::handle_reference_report, this, attempt, worker, reference_worker,
                                        cleanup.workers.contains(reference_worker)));
}

std::vector<std::string> ExportLedger::list_reference_workers(const Cleanup& cleanup,
                                                              const pb::ExportCleanup::Workers& workers) const {
  std::vector<std::string> names(workers.names().begin(), workers.names().end());
  std::erase_if(names, [&](const std::string& name) { return !membership_.get_workers().contains(name); });
  const auto is_pending = [&](const std::string& name) { return cleanup.workers.contains(name); };
  if (!std::ranges::all_of(names, is_pending)) {
    std::erase_if(names, is_pending);
    return names;
  }
  const std::size_t max_count = names.size() + kMaxReferenceWorkerCount;
  for (const auto& [name, worker] : membership_.get_workers()) {
    if (names.size() < max_count && worker.is_live && !is_pending(name)) names.push_back(name);
  }
  return names;
}

void ExportLedger::handle_reference_report(std::uint64_t attempt, const std::string& worker,
                                           const std::string& reference_worker, bool has_pending_cleanup,
                                           const pb::TaskReport& report) {
  if (report.state() == pb::TaskReport::running) return;
  Progress& progress = cleanups_.at(attempt).workers.at(worker);
  const bool is_live = membership_.get_workers().contains(worker) && membership_.get_workers().at(worker).is_live;
  progress.inspected_workers.insert(reference_worker);
  // A worker with a pending cleanup may still have what the job has found, but no other copy.
  const pb::DatasetTaskResult& result = report.dataset_result();
  const auto& export_ids = has_pending_cleanup ? result.uninspected_copy_export_ids() : result.export_ids();
  progress.restored_export_ids.insert(export_ids.begin(), export_ids.end());
  progress.task_id.reset();
  tasks_.release_task(report.task_id());
  // A root that has been unusable since the job keeps its worker's cleanup pending, and must not delay others for good.
  const bool may_retry = has_pending_cleanup && progress.retry_count < kMaxReferenceWorkerCount;
  if (!is_live || (may_retry_help(report) && may_retry)) return schedule_retry(progress);
  const bool has_failed = may_retry_help(report) && !has_pending_cleanup;
  if (has_failed) progress.failed_workers.insert(reference_worker);
  const bool is_late = term_.get_seconds() - progress.inspection_start_seconds > kMaxInspectionSeconds;
  // The others are asked again only once for each late worker, so that several slow ones do not alternate for good.
  if (has_failed || (is_late && progress.late_workers.insert(reference_worker).second)) {
    progress.inspected_workers = progress.failed_workers;
    progress.inspected_workers.insert(reference_worker);
  }
  start_task(attempt, worker);
}

void ExportLedger::schedule_retry(Progress& progress) const {
  const double delay_seconds = std::clamp(2 * progress.delay_seconds, kMinRetrySeconds, kMaxRetrySeconds);
  progress = {.start_seconds = term_.get_seconds() + delay_seconds,
              .delay_seconds = delay_seconds,
              .retry_count = progress.retry_count + 1};
}

void ExportLedger::start_cleanup(std::uint64_t attempt, const std::string& worker) {
  const pb::ExportTask& stored_task = cleanups_.at(attempt).record.task();
  Progress& progress = cleanups_.at(attempt).workers.at(worker);
  pb::ExportTask task = stored_task;
  task.set_max_marker_ctime_ms(get_marker_ctime_ms(cleanups_.at(attempt).record, worker));
  task.clear_inspected_export_ids();
  for (const std::uint64_t export_id : stored_task.inspected_export_ids()) {
    if (progress.restored_export_ids.contains(export_id)) {
      spdlog::warn("export_kept worker={} directory={} job_id={} reason={}", worker, quote_log_value(task.directory()),
                   task.marker().job_id(), quote_log_value("it has been restored on another worker"));
    } else {
      task.add_inspected_export_ids(export_id);
    }
  }
  progress.task_id = tasks_.start_task(term_.environment.generate_id(), worker, make_task_spec(std::move(task)),
                                       std::bind_front(&ExportLedger::handle_report, this, attempt, worker));
}

void ExportLedger::handle_report(std::uint64_t attempt, const std::string& worker, const pb::TaskReport& report) {
  if (report.state() == pb::TaskReport::running) return;
  tasks_.release_task(report.task_id());
  const auto& ctimes_ms = report.dataset_result().export_marker_ctimes_ms();
  // Pending cleanups keep their limit, which also guards restores in the other directories of `worker`.
  if (!ctimes_ms.empty() && cleanups_.at(attempt).record.task().step() == pb::ExportTask::revoke)
    set_marker_ctimes({{worker, std::ranges::max(ctimes_ms)}});
  std::map<std::string, Progress>& workers = cleanups_.at(attempt).workers;
  if (may_retry_help(report)) return schedule_retry(workers.at(worker));
  workers.erase(worker);
  has_changed_ = true;
}

void ExportLedger::stage_record() {
  std::erase_if(cleanups_, [](const auto& entry) { return entry.second.workers.empty(); });
  pb::ExportLedgerRecord ledger;
  ledger.set_last_attempt(last_attempt_);
  for (auto& [attempt, cleanup] : cleanups_) {
    auto& ctimes_ms = *cleanup.record.mutable_marker_ctimes_ms();
    for (auto entry = ctimes_ms.begin(); entry != ctimes_ms.end();)
      entry = cleanup.workers.contains(entry->first) ? std::next(entry) : ctimes_ms.erase(entry);
    pb::ExportCleanup& record = *ledger.add_cleanups() = cleanup.record;
    for (const auto& entry : cleanup.workers) record.add_workers(entry.first);
  }
  std::erase_if(marker_ctimes_ms_,
                [this](const auto& entry) { return !membership_.get_workers().contains(entry.first); });
  ledger.mutable_marker_ctimes_ms()->insert(marker_ctimes_ms_.begin(), marker_ctimes_ms_.end());
  std::erase_if(remaining_exports_, [](const auto& entry) { return entry.second.empty(); });
  for (const auto& [worker, directories] : remaining_exports_) {
    (*ledger.mutable_remaining_exports())[worker].mutable_names()->Assign(directories.begin(), directories.end());
  }
  term_.catalog.put(kExportLedgerKey, ledger);
  has_changed_ = false;
}

}  // namespace pipesort::coordinator
