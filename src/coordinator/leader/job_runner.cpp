#include "coordinator/leader/job_runner.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "coordinator/core/job_error.h"
#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/export_job.h"
#include "coordinator/leader/failure_advice.h"
#include "coordinator/leader/job_identity.h"
#include "coordinator/leader/memory_demand.h"
#include "coordinator/leader/pending_validation.h"
#include "coordinator/sort/control/sort_job.h"
#include "storage/files/manifest_layout.h"
#include "util/fingerprint.h"

namespace pipesort::coordinator {
namespace {

constexpr int kMaxEventCount = 100;
// Below this progress, the time so far says little about the remaining time.
constexpr double kMinExtrapolatedProgress = 0.02;
constexpr double kSlowdownCheckSeconds = 1;
// A failover loses at most this much of a running job's chart and events.
constexpr double kMinRecordIntervalSeconds = 5;
constexpr double kRecordIntervalFraction = 0.02;
// Progress reaches 1 only with the commit.
constexpr double kMaxProgress = 0.99;

pb::MemoryBudget make_empty_budget() {
  pb::MemoryBudget budget;
  budget.set_pool(pb::MemoryBudget::none);
  return budget;
}

bool exceeds_disk_capacity(const WorkerMap& workers, const SpaceRequirement& requirement) {
  double required_bytes = 0;
  for (const auto& [worker, bytes] : requirement)
    required_bytes = std::accumulate(bytes.begin(), bytes.end(), required_bytes);
  double total_bytes = 0;
  for (const auto& [name, worker] : workers) {
    for (const pb::DiskStatus& disk : worker.disks) total_bytes += static_cast<double>(disk.total_bytes());
  }
  return total_bytes > 0 && required_bytes > total_bytes;
}

bool is_import_awaiting_release(const JobRunner& job) {
  return job.get_request().has_import() &&
         job.get_space_ledger().get_second_replica_usage()->is_release_pending(job.get_seconds());
}

// The readers of a generation that has lost its name must still outlast a draining or lost worker.
bool is_maintained(const ClusterState& cluster, const DatasetPin& dataset) {
  // Those of the registry and of the caller.
  constexpr int kUnusedReferenceCount = 2;
  if (!cluster.datasets.is_retired(dataset->get_id())) return true;
  const bool has_reader = dataset.use_count() > kUnusedReferenceCount;
  const DatasetCondition& condition = dataset->get_condition(cluster.membership);
  return !condition.needed_draining_workers.empty() ||
         (has_reader && (condition.is_repairable || condition.has_bad_replica));
}

}  // namespace

JobRunner::JobRunner(ClusterState& cluster, pb::JobRecord record, bool& needs_scheduling, OutcomeCallback on_outcome)
    : cluster_(cluster),
      term_(cluster.term),
      record_(std::move(record)),
      is_resumed_put_(get_request().has_put() && is_running()),
      needs_scheduling_(needs_scheduling),
      on_outcome_(std::move(on_outcome)),
      budget_(make_empty_budget()) {
  pin_inputs();
  record_.mutable_status()->set_state(pb::JobStatus::queued);
  record_.mutable_status()->clear_stragglers();
}

void JobRunner::pin_inputs() {
  pins_.clear();
  placement_versions_.clear();
  for (const auto& [name, dataset_id] : record_.input_dataset_ids())
    pins_.push_back(cluster_.datasets.find_by_id(dataset_id));
  // The tasks that an earlier leader has started may use an earlier placement.
  if (!is_running()) acknowledge_input_placement();
}

void JobRunner::acknowledge_input_placement() {
  placement_versions_.clear();
  for (const DatasetPin& pin : pins_) placement_versions_.push_back(pin->acknowledge_placement());
}

JobRunner::~JobRunner() { cluster_.space.release_space(record_.status().job_id()); }

const std::string& JobRunner::get_requested_job_id() const { return coordinator::get_requested_job_id(record_); }

std::vector<const pb::JobStatus*> JobRunner::list_later_successes() const {
  std::vector<const pb::JobStatus*> statuses;
  for (const std::string& job_id : cluster_.history.get_job_ids()) {
    const pb::JobRecord& other = *cluster_.history.find_record(job_id);
    if (other.sequence() > record_.sequence() && other.status().state() == pb::JobStatus::succeeded) {
      statuses.push_back(&other.status());
    }
  }
  return statuses;
}

std::vector<std::string> JobRunner::list_later_export_job_ids() const {
  std::vector<std::string> job_ids;
  for (const pb::JobStatus* status : list_later_successes()) {
    if (status->request().has_export_()) job_ids.push_back(status->job_id());
  }
  return job_ids;
}

std::set<std::string> JobRunner::list_later_removed_directories() const {
  std::set<std::string> directories;
  for (const pb::JobStatus* status : list_later_successes()) {
    if (!status->request().has_unexport() || status->request().unexport().dry_run()) continue;
    directories.insert(status->export_directories().begin(), status->export_directories().end());
  }
  return directories;
}

bool JobRunner::is_waiting_for_input() const {
  if (!get_request().has_export_() || pins_.empty()) return false;
  const auto may_return = [this](const WorkerMap::value_type& entry) {
    return !entry.second.is_live && get_seconds() - entry.second.lost_seconds < term_.options.input_wait_seconds &&
           !pins_.front()->get_replicas(entry.first).empty();
  };
  return std::ranges::any_of(get_workers(), may_return) &&
         pins_.front()->get_condition(cluster_.membership).health == pb::DatasetStatus::unavailable;
}

bool JobRunner::try_wait_for_input() {
  if (!is_waiting_for_input()) return false;
  request_requeue("input_wait", "the input needs a worker that is down");
  return true;
}

void JobRunner::stage_earlier_outcome(const pb::JobRecord& earlier, const pb::JobRecord* previous_writer) {
  const bool has_changed = apply_earlier_outcome(earlier, record_);
  if (has_changed && !is_running()) pin_inputs();
  if (has_changed) reserve_demand_.reset();
  bool needs_staging = has_changed;
  if (const std::string output = get_request_names(get_request()).output;
      output == get_request_names(earlier.status().request()).output) {
    const bool inherits = previous_writer != nullptr && is_pending_name(record_, output) &&
                          has_same_output_binding(*previous_writer, record_);
    needs_staging = inherits != record_.inherits_output_binding() || (has_changed && !inherits);
    record_.set_inherits_output_binding(inherits);
  }
  if (needs_staging) stage_record();
}

void JobRunner::update_names(const NameWriters& earlier_writers) {
  const bool has_changed = update_pending_names(earlier_writers, record_);
  if (has_changed) stage_record();
  run_guarded([&] {
    check_output_generation(cluster_.datasets, record_);
    check_input_generations(record_);
    if (has_changed && !has_pending_names()) validate_request(earlier_writers);
  });
}

std::unique_ptr<Job> JobRunner::make_job(pb::SortProgress progress) {
  refuse_contained_job(cluster_.datasets, record_);
  if (get_request().has_sort()) return std::make_unique<SortJob>(get_request().sort(), *this, std::move(progress));
  if (get_request().has_export_()) return create_export_job(*this, cluster_, record_);
  if (get_request().has_unexport()) return create_unexport_job(*this, cluster_, record_);
  if (get_request().has_put()) return create_put_job(get_request().put(), *this, is_resumed_put_);
  return create_job(get_request(), *this);
}

void JobRunner::validate_request(const NameWriters& earlier_writers) {
  if (!has_all_inputs(record_)) return;
  try {
    record_prediction(*make_job({}));
  } catch (const InvalidInputError&) {
    if (!has_pending_names() || !(get_request().has_sort() || get_request().has_verify())) throw;
    return validate_pending_request(cluster_.datasets, get_workers(), earlier_writers, record_);
  } catch (const std::logic_error& error) {
    throw make_internal_error(error);
  }
  if (!pins_.empty()) record_.mutable_status()->set_record_size(pins_.front()->get_header().record_size());
}

void JobRunner::record_prediction(const Job& job) {
  if (record_.status().has_prediction() || cluster_.membership.is_awaiting_workers()) return;
  const std::optional<Error> error = catch_job_error([&] {
    pb::Prediction prediction = job.predict_time();
    if (prediction.seconds() > 0) *record_.mutable_status()->mutable_prediction() = std::move(prediction);
  });
  // start() fails the job for the same reason, unless the workers change until then.
  if (error) term_.record_event(get_job_id(), "prediction_failed", error->what());
}

void JobRunner::stage_record() {
  *record_.mutable_budget() = budget_;
  if (job_ && has_chart()) {
    cluster_.utilization.fill_job_status(*record_.mutable_status());
    record_.mutable_status()->clear_bottleneck();
  }
  staged_seconds_ = get_seconds();
  term_.catalog.put(make_catalog_key(kJobPrefix, get_job_id()), record_);
  staged_phase_ = record_.status().phase();
}

void JobRunner::stage_new_output_dataset() {
  cluster_.collector.stage_tombstone(record_.output_dataset_id(), pb::DatasetCommand::abandon);
  record_.set_output_dataset_id(generate_id());
  stage_record();
}

std::optional<Error> JobRunner::run_guarded(const std::function<void()>& action) {
  return catch_job_error(action, [this](const Error& error) { abort(error); });
}

void JobRunner::start(bool may_wait_for_space, pb::SortProgress progress) {
  if (is_import_awaiting_release(*this) && record_.status().counters().contains("space_wait")) return;
  record_progress();
  start_seconds_ = staged_seconds_ = allocation_seconds_ = get_seconds();
  is_waiting_for_space_ = is_waiting_for_release_ = false;
  run_guarded([&] {
    check_output_generation(cluster_.datasets, record_);
    job_ = make_job(std::move(progress));
    record_prediction(*job_);
    record_.mutable_status()->set_state(pb::JobStatus::running);
    try {
      job_->start();
      if (record_.has_put_commit()) job_->commit_put(record_.put_commit());
    } catch (const InsufficientSpaceError&) {
      if (!try_wait_for_space(may_wait_for_space)) throw;
      job_.reset();
      budget_ = make_empty_budget();
      record_.mutable_status()->set_state(pb::JobStatus::queued);
      set_phase("queued");
    }
    if (is_running() && !interrupted_phase_ && record_.status().phase() == "queued") set_phase(record_.status().kind());
    if (is_running() && get_request().has_put()) {
      // The next leader must know of the admission before the client writes.
      stage_record();
      term_.catalog.commit();
    }
  });
}

bool JobRunner::try_wait_for_space(bool may_wait_for_space) {
  if (may_wait_for_space && fits_alone_) {
    if (!record_.status().counters().contains("space_wait"))
      add_event("space_wait", "other jobs have reserved the disk space");
    shortage_seconds_ = first_shortage_seconds_ = std::nullopt;
    is_waiting_for_space_ = true;
    return true;
  }
  if (exceeds_capacity_) return false;
  if (!shortage_seconds_) shortage_seconds_ = get_seconds();
  if (!first_shortage_seconds_) first_shortage_seconds_ = get_seconds();
  is_waiting_for_release_ =
      cluster_.space.get_second_replica_usage()->should_wait_for_release(*first_shortage_seconds_, get_seconds());
  // The job blocks those behind it, and a busy cluster is always deleting some files, so later deletions do not count.
  return is_waiting_for_release_ || cluster_.collector.is_reclaiming_space(*shortage_seconds_);
}

void JobRunner::resume(pb::SortProgress progress) {
  set_budget(record_.budget());
  SpaceRequirement space;
  for (const auto& [worker, disks] : record_.reserved_space())
    space[worker].assign(disks.bytes().begin(), disks.bytes().end());
  cluster_.space.restore_reservation(get_job_id(), space);
  start(/*may_wait_for_space=*/false, std::move(progress));
}

bool JobRunner::may_refer_to(const WorkerInfo& worker) const {
  return is_running() && start_seconds_ <= worker.lost_seconds;
}

bool JobRunner::is_waiting_for_budget() const {
  return is_running() ? interrupted_phase_.has_value() : !is_finished() && !starts_without_budget(get_request());
}

std::optional<std::size_t> JobRunner::get_reserve_demand(std::size_t reserve_bytes) const {
  if (reserve_bytes == 0 || record_.needs_main_pool()) return std::nullopt;
  if (reserve_demand_ && reserve_demand_->reserve_bytes == reserve_bytes) return reserve_demand_->budget_bytes;
  if (!has_all_inputs(record_)) return std::nullopt;
  ReserveDemand& demand = reserve_demand_.emplace(ReserveDemand{reserve_bytes, std::nullopt});
  const std::optional<Error> error = catch_job_error(
      [&] { demand.budget_bytes = choose_reserve_budget(*this, get_status(), cluster_.datasets, reserve_bytes); });
  // The inputs have changed since the submission, and start() fails the job for the same reason.
  if (error) term_.record_event(get_job_id(), "prediction_failed", error->what());
  return demand.budget_bytes;
}

void JobRunner::set_budget(const pb::MemoryBudget& budget) {
  budget_ = budget;
  if (has_chart())
    cluster_.utilization.start_job(record_.status(), get_seconds() - get_elapsed_seconds(), get_seconds());
}

void JobRunner::grant_budget(const pb::MemoryBudget& budget, bool may_wait_for_space,
                             const SpaceLedger& claimed_space) {
  set_budget(budget);
  if (!interrupted_phase_) {
    // Data is at risk until a repair has run.
    if (!get_request().has_repair()) claimed_space_ = &claimed_space;
    start(may_wait_for_space);
    claimed_space_ = nullptr;
    return;
  }
  set_phase(*interrupted_phase_);
  interrupted_phase_.reset();
  for (auto& [task_id, definition] : std::exchange(deferred_tasks_, {})) add_task(std::move(definition));
}

void JobRunner::wait_for_budget(const std::string& phase) {
  if (interrupted_phase_) return;
  interrupted_phase_ = record_.status().phase();
  set_phase(phase);
  needs_scheduling_ = true;
}

bool JobRunner::try_acquire_budget() {
  if (is_suspending_) release_budget();
  if (!has_budget()) wait_for_budget("queued");
  return has_budget();
}

void JobRunner::release_budget() {
  interrupted_phase_.reset();
  if (!has_budget()) return;
  // The first call stores the chart.
  stage_record();
  budget_ = make_empty_budget();
  is_suspending_ = false;
  stage_record();
  needs_scheduling_ = true;
}

void JobRunner::handle_tick() {
  if (!is_running()) return;
  if (interrupted_phase_) record_progress();
  run_guarded([this] {
    if (get_seconds() - progress_seconds_ > term_.options.no_progress_timeout_seconds) {
      const std::string message = fmt::format("no task has advanced in phase={} for no_progress_timeout={} s",
                                              record_.status().phase(), term_.options.no_progress_timeout_seconds);
      add_event("no_progress_timeout", message);
      throw Error(ErrorCode::kFailed, "{}", message);
    }
    job_->handle_tick();
  });
  if (!is_running()) return;
  if (has_chart()) record_slowdowns();
  const double interval_seconds =
      std::max(kMinRecordIntervalSeconds, kRecordIntervalFraction * (get_seconds() - start_seconds_));
  // A new leader adds the time since the stored phase began to that phase. Storing it here, and not in set_phase(),
  // spares a short job most of these commits.
  if (record_.status().phase() != staged_phase_ ||
      (!get_request().has_put() && get_seconds() - staged_seconds_ >= interval_seconds)) {
    stage_record();
  }
}

void JobRunner::record_slowdowns() {
  if (get_seconds() - slowdown_check_seconds_ < kSlowdownCheckSeconds) return;
  slowdown_check_seconds_ = get_seconds();
  const std::vector<std::string> descriptions = slowdown_log_.update_status(
      cluster_.utilization.list_slow_resources(get_workers()), get_elapsed_seconds(), *record_.mutable_status());
  for (const std::string& description : descriptions) add_event("straggler_detected", description);
  if (!descriptions.empty()) stage_record();
}

void JobRunner::preempt(const std::string& preempting_job_id) {
  add_event("job_preempted", fmt::format("job {} has a deadline and a higher priority, and would be late if it waited",
                                         preempting_job_id));
  is_suspending_ = true;
  run_guarded([this] { needs_requeue_ = !job_->suspend(); });
  needs_scheduling_ = true;
}

void JobRunner::request_requeue(const std::string& event_kind, const std::string& message) {
  add_event(event_kind, message);
  needs_requeue_ = true;
  needs_scheduling_ = true;
}

void JobRunner::requeue() {
  stage_attempt_end();
  if (!get_request().has_put()) {
    record_.mutable_status()->set_state(pb::JobStatus::queued);
    record_.mutable_status()->clear_progress();
    set_phase("queued");
    if (record_.output_dataset_id() != 0) stage_new_output_dataset();
  }
  stage_record();
  term_.catalog.commit();
}

void JobRunner::run_put_request(const std::function<void()>& action) {
  if (!is_running()) throw UnavailableError("job {} is waiting for workers or disk space", get_job_id());
  record_progress();
  if (const std::optional<Error> error = run_guarded(action)) throw Error(*error);
}

pb::PutAllocation JobRunner::allocate_put_files(const pb::PutAllocationRequest& request) {
  if (is_running() && !request.record_counts().empty() && job_->is_allocation_delayed())
    throw UnavailableError("job {} is waiting for disk space", get_job_id());
  pb::PutAllocation allocation;
  run_put_request([&] { allocation = job_->allocate_put_files(request); });
  if (!allocation.files().empty()) allocation_seconds_ = get_seconds();
  return allocation;
}

bool JobRunner::has_stalled_stream() const {
  return is_running() && has_open_stream(record_) &&
         get_seconds() - allocation_seconds_ > term_.options.no_progress_timeout_seconds;
}

void JobRunner::commit_put(const pb::PutCommitRequest& request) {
  if (record_.has_put_commit()) return check_repeated_commit(record_, request);
  run_put_request([&] {
    *record_.mutable_put_commit() = request;
    stage_record();
    term_.catalog.commit();
    job_->commit_put(request);
  });
}

ManifestPointer JobRunner::get_input(const std::string& name) const {
  return cluster_.datasets.find_by_id(record_.input_dataset_ids().at(name))->get_manifest();
}

ManifestPointer JobRunner::find_replaced_dataset() const {
  const RequestNames names = get_request_names(get_request());
  if (!names.has_output || !cluster_.datasets.has_name(names.output)) return nullptr;
  return cluster_.datasets.get_by_name(names.output)->get_manifest();
}

std::vector<ManifestPointer> JobRunner::list_all_datasets() const {
  std::vector<ManifestPointer> manifests;
  for (const DatasetPin& dataset : cluster_.datasets.list_all()) manifests.push_back(dataset->get_manifest());
  return manifests;
}

void JobRunner::commit_listed_file_counts(const std::map<std::string, std::uint64_t>& file_counts) {
  *record_.mutable_listed_file_counts() = {file_counts.begin(), file_counts.end()};
  stage_record();
  term_.catalog.commit();
}

std::vector<ManifestPointer> JobRunner::pin_all_datasets() {
  std::vector<ManifestPointer> manifests;
  for (const DatasetPin& dataset : cluster_.datasets.list_all()) {
    if (!is_maintained(cluster_, dataset)) continue;
    pins_.push_back(dataset);
    manifests.push_back(dataset->get_manifest());
  }
  // Named datasets get the free space first. The output of a sort that has lost a worker does not wait for its input.
  std::ranges::stable_sort(manifests, std::greater(), [this](const ManifestPointer& manifest) {
    const pb::DatasetHeader& header = manifest->header();
    return std::pair(!cluster_.datasets.is_retired(header.dataset_id()), header.created_unix_ms());
  });
  return manifests;
}

ManifestPointer JobRunner::pin_only_dataset(const pb::DatasetHeader& header) {
  pins_.clear();
  placement_versions_.clear();
  const DatasetPin dataset = cluster_.datasets.find_by_id(header.dataset_id());
  return dataset && is_maintained(cluster_, dataset) ? pins_.emplace_back(dataset)->get_manifest() : nullptr;
}

bool JobRunner::is_repair_required(std::uint64_t dataset_id) const {
  const DatasetPin dataset = cluster_.datasets.find_by_id(dataset_id);
  if (!dataset) return false;
  if (!cluster_.datasets.is_retired(dataset_id)) return true;
  const DatasetCondition& condition = dataset->get_condition(cluster_.membership);
  return condition.is_repairable || !condition.needed_draining_workers.empty();
}

void JobRunner::commit_scrubbed_dataset(std::uint64_t dataset_id) {
  record_.add_scrubbed_dataset_ids(dataset_id);
  stage_record();
  term_.catalog.commit();
}

std::uint64_t JobRunner::get_scrub_id() const {
  return compute_fingerprint(fmt::format("{} {}", get_job_id(), record_.status().submitted_unix_ms()));
}

bool JobRunner::is_dataset_scrubbed(std::uint64_t dataset_id) const {
  return std::ranges::count(record_.scrubbed_dataset_ids(), dataset_id) > 0;
}

void JobRunner::reserve_space(const SpaceRequirement& requirement) {
  if (std::exchange(is_resumed_put_, false)) return cluster_.space.restore_reservation(get_job_id(), requirement);
  const SpaceLedger empty_ledger(get_workers());
  fits_alone_ = empty_ledger.get_space_factor(get_job_id(), requirement) >= 1;
  exceeds_capacity_ = exceeds_disk_capacity(get_workers(), requirement);
  required_space_ = requirement;
  // The release must admit the job now, or make it fit alone, after which it can wait for the reservations of others.
  const SpaceLedger& ledger = fits_alone_ ? cluster_.space : empty_ledger;
  const std::shared_ptr<SecondReplicaUsage> usage = cluster_.space.get_second_replica_usage();
  if (!exceeds_capacity_ && cluster_.space.get_space_factor(get_job_id(), requirement) < 1 &&
      ledger.get_min_shortage_bytes(get_job_id(), requirement) <= usage->get_max_released_bytes()) {
    usage->request_release(get_seconds());
  }
  if (claimed_space_ != nullptr && fits_alone_) claimed_space_->check_space(get_job_id(), requirement);
  if (!get_request().has_sort()) return cluster_.space.reserve_space(get_job_id(), requirement);
  // A sort keeps the space for further losses, which only its admission requires.
  for (const auto& [worker, bytes] : cluster_.space.raise_reservation(get_job_id(), requirement)) {
    (*record_.mutable_reserved_space())[worker].mutable_bytes()->Assign(bytes.begin(), bytes.end());
  }
}

TaskId JobRunner::start_task(const std::string& worker, pb::TaskSpec spec, TaskCallback callback) {
  const TaskId task_id = generate_id();
  spec.set_job_id(get_job_id());
  add_task(define_task(task_id, get_workers(), worker, std::move(spec), std::move(callback)));
  return task_id;
}

void JobRunner::add_task(TaskDefinition definition) {
  if (is_finished()) return;
  if (definition.build_spec) {
    if (!has_budget() && (record_.needs_main_pool() || needs_budget(definition.build_spec()))) {
      wait_for_budget("waiting_to_" + record_.status().phase());
      deferred_tasks_.emplace(TaskId{definition.task_id}, std::move(definition));
      return;
    }
    definition.build_spec = [this, build_spec = std::move(definition.build_spec)]() -> pb::TaskSpec& {
      pb::TaskSpec& spec = build_spec();
      *spec.mutable_budget() = budget_;
      spec.set_priority(get_request().priority());
      spec.set_is_repair(get_request().has_repair());
      return spec;
    };
  }
  definition.callback = [this, worker = definition.worker, callback = std::move(definition.callback)](
                            const pb::TaskReport& report) { handle_report(worker, callback, report); };
  usage_.add_task(definition.task_id, definition.worker);
  cluster_.tasks.add_task(std::move(definition));
}

void JobRunner::handle_report(const std::string& worker, const TaskCallback& callback, const pb::TaskReport& report) {
  if (usage_.apply_report(report)) record_progress();
  if (report.failure().cause() == pb::TaskFailure::needs_main_pool && !needs_requeue_) {
    request_requeue("main_pool_needed", fmt::format("worker {}: {}", worker, report.failure().error().message()));
    record_.set_needs_main_pool(true);
  }
  if (needs_requeue_) return;
  if (report.state() == pb::TaskReport::failed && report.failure().cause() == pb::TaskFailure::bad_replica) {
    mark_replica_bad(worker, report.failure().file_id());
  }
  run_guarded([&] {
    try {
      callback(report);
    } catch (const InsufficientSpaceError&) {
      // An import knows its size only after the listing.
      if (!is_import_awaiting_release(*this) || record_.status().counters().contains("space_wait")) throw;
      request_requeue("space_wait", "a put is deleting its second replicas");
    }
  });
}

void JobRunner::release_task(TaskId task_id) {
  deferred_tasks_.erase(task_id);
  usage_.remove_task(task_id);
  cluster_.tasks.release_task(task_id);
}

void JobRunner::mark_replica_bad(const std::string& worker, std::uint64_t file_id) {
  cluster_.membership.set_replica_bad(worker, file_id, true);
}

double JobRunner::get_elapsed_seconds() const {
  // The clock of this leader may be behind that of the previous one.
  const std::int64_t elapsed_ms = term_.environment.get_unix_ms() - record_.status().submitted_unix_ms();
  return std::max(static_cast<double>(elapsed_ms) / 1000, record_.status().elapsed_seconds());
}

void JobRunner::add_phase_time(pb::JobStatus& status) const {
  const double elapsed_seconds = get_elapsed_seconds();
  (*status.mutable_phases())[status.phase()] += elapsed_seconds - status.elapsed_seconds();
  status.set_elapsed_seconds(elapsed_seconds);
}

void JobRunner::set_phase(const std::string& phase) {
  if (phase == record_.status().phase()) return;
  add_phase_time(*record_.mutable_status());
  record_.mutable_status()->set_phase(phase);
  term_.environment.notify_job_changed(get_job_id());
}

void JobRunner::add_event(const std::string& kind, const std::string& message) {
  pb::JobStatus& status = *record_.mutable_status();
  ++(*status.mutable_counters())[kind];
  // The first events show the cause, and the last ones the present state.
  if (status.events_size() >= kMaxEventCount) status.mutable_events()->DeleteSubrange(kMaxEventCount / 2, 1);
  pb::JobEvent& event = *status.add_events();
  event.set_elapsed_seconds(get_elapsed_seconds());
  event.set_kind(kind);
  event.set_message(message);
  term_.record_event(get_job_id(), kind, message);
}

void JobRunner::extrapolate_remaining_time(pb::JobStatus& status) const {
  const double running_seconds = get_seconds() - start_seconds_;
  status.set_remaining_seconds(status.progress() >= kMinExtrapolatedProgress
                                   ? running_seconds * (1 - status.progress()) / status.progress()
                                   : std::max(0.0, status.prediction().seconds() - running_seconds));
  status.set_remaining_is_lower_bound(status.remaining_seconds() == 0);
}

pb::JobStatus JobRunner::get_status(const QueueWait& wait) const {
  pb::JobStatus status = record_.status();
  add_phase_time(status);
  if (job_) {
    usage_.fill_nodes(status);
    // A job that has failed by a defect still needs a status.
    catch_job_error([&] { job_->fill_status(status); });
    if (has_chart()) cluster_.utilization.fill_job_status(status);
  }
  status.set_is_upload_complete(record_.has_put_commit());
  status.set_reserve_bytes(budget_.reserve_bytes());
  if (is_running() && status.phase() == "queued") status.set_state(pb::JobStatus::queued);
  if (status.state() == pb::JobStatus::succeeded) status.set_progress(1);
  if (is_finished()) {
    status.clear_remaining_seconds();
    status.clear_remaining_is_lower_bound();
  } else {
    if (!is_running()) {
      status.set_remaining_seconds(status.prediction().seconds());
      status.set_remaining_is_lower_bound(!status.has_prediction());
    } else if (status.remaining_seconds() == 0 && !status.remaining_is_lower_bound()) {
      extrapolate_remaining_time(status);
    }
    status.set_remaining_seconds(status.remaining_seconds() + wait.seconds);
    if (wait.is_lower_bound || is_stalled()) status.set_remaining_is_lower_bound(true);
  }
  fill_deadline_status(status);
  return status;
}

bool JobRunner::is_stalled() const {
  return is_running() && get_seconds() - progress_seconds_ > term_.options.failure_timeout_seconds;
}

void JobRunner::advance_progress(double elapsed_seconds, double remaining_seconds) {
  if (is_stalled()) return;
  const double progress = record_.status().progress();
  // A new leader continues from the stored progress.
  const double seconds = active_seconds_.value_or(remaining_seconds * progress / (1 - progress)) + elapsed_seconds;
  active_seconds_ = seconds;
  record_.mutable_status()->set_progress(std::clamp(seconds / (seconds + remaining_seconds), progress, kMaxProgress));
}

void JobRunner::commit_progress(const pb::SortProgress& progress) {
  stage_record();
  cluster_.membership.stage_changed_records();
  term_.catalog.put(make_catalog_key(kSortPrefix, get_job_id()), progress);
  term_.catalog.commit();
}

void JobRunner::update_placement(pb::Manifest manifest,
                                 const std::vector<std::pair<std::string, std::uint64_t>>& rewritten_replicas) {
  cluster_.datasets.stage_placement(std::move(manifest));
  for (const auto& [worker, file_id] : rewritten_replicas) cluster_.membership.set_replica_bad(worker, file_id, false);
  term_.catalog.commit();
}

void JobRunner::stage_attempt_end() {
  if (get_request().has_sort()) term_.catalog.erase(make_catalog_key(kSortPrefix, get_job_id()));
  term_.catalog.run_after_commit([this] {
    for (const TaskId task_id : usage_.list_task_ids()) release_task(task_id);
  });
}

void JobRunner::stage_end(pb::JobStatus::State state) {
  record_.mutable_status()->set_state(state);
  pb::JobRecord final_record = record_;
  if (final_record.has_put_commit()) {
    pb::PutCommitRequest summary;
    *summary.mutable_tally() = record_.put_commit().tally();
    summary.set_source_fingerprint(record_.put_commit().source_fingerprint());
    *final_record.mutable_put_commit() = std::move(summary);
  }
  final_record.clear_reserved_space();
  *final_record.mutable_status() = get_status();
  cluster_.history.stage_job(std::move(final_record));
  // A snapshot must not catch up by the ends of its revived jobs.
  if (cluster_.membership.has_any_registration()) cluster_.membership.stage_catalog_version();
  cluster_.membership.stage_changed_records();
  term_.catalog.run_after_commit([this, state] {
    term_.environment.notify_job_changed(get_job_id());
    term_.record_event(
        get_job_id(), "job_" + pb::JobStatus::State_Name(state),
        state == pb::JobStatus::succeeded ? record_.status().kind() : record_.status().error().message());
  });
  stage_attempt_end();
  cluster_.exports.stage_job_end(get_job_id());
}

void JobRunner::publish(pb::Manifest manifest) {
  const RequestNames names = get_request_names(get_request());
  check_output_generation(cluster_.datasets, record_);
  pb::DatasetHeader& header = *manifest.mutable_header();
  if (header.tally().record_count() == 0 && !names.allows_empty_output && cluster_.datasets.has_name(names.output)) {
    const std::uint64_t record_count = cluster_.datasets.get_by_name(names.output)->get_header().tally().record_count();
    if (record_count > 0) {
      throw InvalidInputError(
          "the input is empty, and would replace dataset {} with record_count={}; --allow-empty accepts that",
          names.output, record_count);
    }
  }
  header.set_format_version(storage::kManifestFormatVersion);
  header.set_name(names.output);
  header.set_dataset_id(record_.output_dataset_id());
  header.set_created_unix_ms(term_.environment.get_unix_ms());
  header.set_job_id(get_job_id());
  header.set_requested_job_id(get_requested_job_id());
  header.set_command_fingerprint(compute_command_fingerprint(get_request()));
  const std::set<std::string> job_ids = list_contained_job_ids(cluster_.datasets, record_);
  manifest.mutable_contained_job_ids()->Assign(job_ids.begin(), job_ids.end());
  if (record_.has_put_commit()) (*header.mutable_source_fingerprints())[""] = record_.put_commit().source_fingerprint();
  term_.catalog.stage_and_commit([&] {
    stage_end(pb::JobStatus::succeeded);
    cluster_.datasets.stage_publication(std::move(manifest), is_named_client(record_.status().submitted_by()));
    on_outcome_(record_);
  });
}

void JobRunner::succeed() {
  term_.catalog.stage_and_commit([this] { stage_end(pb::JobStatus::succeeded); });
  cluster_.membership.announce_catalog_version();
}

void JobRunner::cancel() {
  if (!get_request().has_unexport() || !cluster_.exports.has_begun(get_job_id())) {
    return abort(CancelledError("the job was cancelled"));
  }
  add_event("unexport_interrupted", "the removal had begun before the cancellation, so the workers finish it");
  abort(Error(ErrorCode::kFailed,
              "the job was cancelled during its removal, and exported files may remain in directory={}; repeat the "
              "command",
              get_request().unexport().directory()));
}

void JobRunner::abort(const Error& error) {
  if (is_finished()) return;
  pb::JobStatus& status = *record_.mutable_status();
  status.mutable_error()->set_code(static_cast<std::uint32_t>(error.get_code()));
  status.mutable_error()->set_message(error.what());
  const bool is_cancelled = error.get_code() == ErrorCode::kCancelled;
  if (!is_cancelled) status.set_advice(get_failure_advice(error, status));
  stage_end(is_cancelled ? pb::JobStatus::cancelled : pb::JobStatus::failed);
  if (record_.output_dataset_id() != 0) {
    cluster_.collector.stage_tombstone(record_.output_dataset_id(), pb::DatasetCommand::abandon);
    on_outcome_(record_);
  }
  term_.catalog.commit();
  if (record_.output_dataset_id() == 0) cluster_.membership.announce_catalog_version();
}

}  // namespace pipesort::coordinator
