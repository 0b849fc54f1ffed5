#include "coordinator/leader/job_runner.h"

#include <algorithm>
#include <utility>

#include "coordinator/core/job_error.h"
#include "coordinator/leader/contained_jobs.h"
#include "coordinator/leader/job_identity.h"

namespace pipesort::coordinator {
namespace {

// A failover loses at most this much of a running job's chart and events.
constexpr double kMinRecordIntervalSeconds = 5;
constexpr double kRecordIntervalFraction = 0.02;

pb::MemoryBudget make_empty_budget() {
  pb::MemoryBudget budget;
  budget.set_pool(pb::MemoryBudget::none);
  return budget;
}

}  // namespace

JobRunner::JobRunner(ClusterState& cluster, pb::JobRecord record, bool& needs_scheduling, OutcomeCallback on_outcome)
    : cluster_(cluster),
      term_(cluster.term),
      record_(std::move(record)),
      descriptor_(describe_attempt(record_)),
      is_resumed_upload_(descriptor_.is_upload() && is_running()),
      needs_scheduling_(needs_scheduling),
      on_outcome_(std::move(on_outcome)),
      budget_(make_empty_budget()) {
  pins_.pin_inputs(record_);
  record_.mutable_status()->set_state(pb::JobStatus::queued);
  record_.mutable_status()->clear_stragglers();
}

JobRunner::~JobRunner() { cluster_.space.release_space(record_.key()); }

void JobRunner::stage_earlier_outcome(const pb::JobRecord& earlier, const pb::JobRecord* previous_writer) {
  const bool has_changed = apply_earlier_outcome(earlier, record_);
  if (has_changed && !is_running()) pins_.pin_inputs(record_);
  if (has_changed) reserve_demand_.reset();
  bool needs_staging = has_changed;
  if (const std::string& output = get_output_name(); output == get_request_names(earlier.status().request()).output) {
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
    if (has_changed && !has_pending_names() && !try_keep_result()) validate_request(earlier_writers);
  });
}

std::unique_ptr<Job> JobRunner::make_job(pb::SortProgress progress) {
  refuse_contained_job(cluster_.datasets, record_);
  return descriptor_.create_job({get_request(), *this, cluster_, progress});
}

void JobRunner::validate_request(const NameWriters& earlier_writers) {
  if (!has_all_inputs(record_) || (record_.may_keep_result() && has_pending_names())) return;
  try {
    record_prediction(*make_job({}));
  } catch (const InvalidInputError&) {
    if (!has_pending_names() || descriptor_.validate_pending_request == nullptr) throw;
    return descriptor_.validate_pending_request(cluster_.datasets, get_workers(), earlier_writers, record_);
  } catch (const std::logic_error& error) {
    throw make_internal_error(error);
  }
  if (const Dataset* input = pins_.find_first_dataset())
    record_.mutable_status()->set_record_size(input->get_header().record_size());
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

bool JobRunner::is_awaiting_second_replicas() const {
  return descriptor_.reserves_space_late &&
         cluster_.space.get_second_replica_usage()->is_release_pending(get_seconds());
}

void JobRunner::start(bool may_wait_for_space, pb::SortProgress progress) {
  if (is_awaiting_second_replicas() && reporter_.has_event("space_wait")) return;
  reporter_.record_start();
  staged_seconds_ = allocation_seconds_ = get_seconds();
  set_wait(JobWait::kNone);
  run_guarded([&] {
    check_output_generation(cluster_.datasets, record_);
    job_ = make_job(std::move(progress));
    record_prediction(*job_);
    record_.mutable_status()->set_state(pb::JobStatus::running);
    try {
      job_->start();
      if (record_.has_put_commit()) job_->commit_put(record_.put_commit());
    } catch (const InsufficientSpaceError&) {
      const JobWait wait = space_admission_.choose_wait(may_wait_for_space);
      if (wait == JobWait::kNone) throw;
      if (wait == JobWait::kReservedSpace && !reporter_.has_event("space_wait"))
        add_event("space_wait", "other jobs have reserved the disk space");
      set_wait(wait);
      job_.reset();
      budget_ = make_empty_budget();
      record_.mutable_status()->set_state(pb::JobStatus::queued);
      set_phase("queued");
    }
    if (is_running() && wait_ != JobWait::kBudget && record_.status().phase() == "queued")
      set_phase(record_.status().kind());
    if (is_running() && descriptor_.is_upload()) {
      // The next leader must know of the admission before the client writes.
      stage_record();
      term_.catalog.commit();
    }
  });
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
  return is_running() && reporter_.get_start_seconds() <= worker.lost_seconds;
}

bool JobRunner::is_waiting_for_budget() const {
  return is_running() ? wait_ == JobWait::kBudget : !is_finished() && !descriptor_.starts_without_budget;
}

std::optional<std::size_t> JobRunner::get_reserve_demand(std::size_t reserve_bytes) const {
  if ((reserve_bytes == 0 && !is_input_repair()) || record_.needs_main_pool() || descriptor_.needs_all_memory)
    return std::nullopt;
  if (reserve_demand_ && reserve_demand_->reserve_bytes == reserve_bytes) return reserve_demand_->budget_bytes;
  if (!has_all_inputs(record_)) return std::nullopt;
  ReserveDemand& demand = reserve_demand_.emplace(ReserveDemand{reserve_bytes, std::nullopt});
  const std::optional<Error> error = catch_job_error([&] {
    demand.budget_bytes = descriptor_.choose_reserve_budget({*this, get_status(), cluster_.datasets, reserve_bytes});
  });
  // The inputs have changed since the submission, and start() fails the job for the same reason.
  if (error) term_.record_event(get_job_id(), "prediction_failed", error->what());
  return demand.budget_bytes;
}

void JobRunner::set_budget(const pb::MemoryBudget& budget) {
  budget_ = budget;
  if (has_chart())
    cluster_.utilization.start_job(record_.status(), get_seconds() - reporter_.get_elapsed_seconds(), get_seconds());
}

void JobRunner::grant_budget(const pb::MemoryBudget& budget, bool may_wait_for_space,
                             const SpaceLedger& claimed_space) {
  set_budget(budget);
  if (wait_ != JobWait::kBudget) {
    // Data is at risk until a repair has run.
    if (!descriptor_.is_repair) claimed_space_ = &claimed_space;
    start(may_wait_for_space);
    claimed_space_ = nullptr;
    return;
  }
  set_phase(interrupted_phase_);
  set_wait(JobWait::kNone);
  for (auto& [task_id, definition] : std::exchange(deferred_tasks_, {})) add_task(std::move(definition));
}

void JobRunner::wait_for_budget(const std::string& phase) {
  if (wait_ == JobWait::kBudget) return;
  set_wait(JobWait::kBudget);
  interrupted_phase_ = record_.status().phase();
  set_phase(phase);
  needs_scheduling_ = true;
}

bool JobRunner::try_acquire_budget() {
  if (wait_ == JobWait::kSuspension) release_budget();
  if (!has_budget()) wait_for_budget("queued");
  return has_budget();
}

void JobRunner::release_budget() {
  set_wait(JobWait::kNone);
  if (!has_budget()) return;
  // The first call stores the chart.
  stage_record();
  budget_ = make_empty_budget();
  stage_record();
  needs_scheduling_ = true;
}

void JobRunner::set_borrower(const std::string& borrower_id) {
  borrower_id_ = borrower_id;
  if (std::exchange(is_lending_, false)) set_budget(budget_);
}

bool JobRunner::try_lend_budget() {
  if (borrower_id_.empty() || !has_main_pool() || wait_ != JobWait::kNone) return false;
  // The borrower replaces the chart.
  stage_record();
  is_lending_ = needs_scheduling_ = true;
  return true;
}

void JobRunner::handle_tick() {
  if (!is_running()) return;
  if (wait_ == JobWait::kBudget) record_progress();
  run_guarded([this] {
    if (reporter_.get_idle_seconds() > term_.options.no_progress_timeout_seconds) {
      const std::string message = fmt::format("no task has advanced in phase={} for no_progress_timeout={} s",
                                              record_.status().phase(), term_.options.no_progress_timeout_seconds);
      add_event("no_progress_timeout", message);
      throw Error(ErrorCode::kFailed, "{}", message);
    }
    job_->handle_tick();
  });
  if (!is_running()) return;
  if (has_chart() && reporter_.record_slowdowns()) stage_record();
  const double interval_seconds =
      std::max(kMinRecordIntervalSeconds, kRecordIntervalFraction * (get_seconds() - reporter_.get_start_seconds()));
  // A new leader adds the time since the stored phase began to that phase. Storing it here, and not in set_phase(),
  // spares a short job most of these commits.
  if (record_.status().phase() != staged_phase_ ||
      (!descriptor_.is_upload() && get_seconds() - staged_seconds_ >= interval_seconds)) {
    stage_record();
  }
}

void JobRunner::preempt(const std::string& preempting_job_id) {
  add_event("job_preempted", fmt::format("job {} has a deadline and a higher priority, and would be late if it waited",
                                         preempting_job_id));
  set_wait(JobWait::kSuspension);
  run_guarded([this] {
    if (!job_->suspend()) set_wait(JobWait::kRequeue);
  });
  needs_scheduling_ = true;
}

void JobRunner::request_requeue(const std::string& event_kind, const std::string& message) {
  add_event(event_kind, message);
  set_wait(JobWait::kRequeue);
  needs_scheduling_ = true;
}

void JobRunner::run_put_request(const std::function<void()>& action) {
  if (!is_running()) throw UnavailableError("job {} is waiting for workers or disk space", get_requested_job_id());
  record_progress();
  if (const std::optional<Error> error = run_guarded(action)) throw Error(*error);
}

pb::PutAllocation JobRunner::allocate_put_files(const pb::PutAllocationRequest& request) {
  if (is_running() && !request.record_counts().empty() && job_->is_allocation_delayed())
    throw UnavailableError("job {} is waiting for disk space", get_requested_job_id());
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

pb::JobStatus JobRunner::get_status(const QueueWait& wait) const {
  pb::JobStatus status = record_.status();
  reporter_.add_phase_time(status);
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
  reporter_.fill_remaining_time(wait, status);
  return status;
}

}  // namespace pipesort::coordinator
