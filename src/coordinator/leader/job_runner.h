#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "coordinator/core/cluster_state.h"
#include "coordinator/core/import_job_context.h"
#include "coordinator/core/job_usage.h"
#include "coordinator/core/repair_job_context.h"
#include "coordinator/core/resumable_job_context.h"
#include "coordinator/leader/dataset_pins.h"
#include "coordinator/leader/job_descriptor.h"
#include "coordinator/leader/job_reporter.h"
#include "coordinator/leader/name_order.h"
#include "coordinator/leader/space_admission.h"
#include "coordinator/store/stored_sort_progress.h"

namespace pipesort::coordinator {

inline constexpr std::string_view kInputRepairIdPrefix = "input-repair-";

// Takes one job from the queue to its committed terminal state, and gives it its context.
class JobRunner final : public ResumableJobContext, public ImportJobContext, public RepairJobContext {
 public:
  // Gets the record of a job that has published its output or has failed, before the commit of that outcome.
  using OutcomeCallback = std::function<void(const pb::JobRecord&)>;

  // Pins the inputs of `record`. Sets `needs_scheduling` whenever the job asks for a budget or gives one up.
  JobRunner(ClusterState& cluster, pb::JobRecord record, bool& needs_scheduling, OutcomeCallback on_outcome);
  ~JobRunner() override;

  const pb::JobRecord& get_record() const { return record_; }
  const pb::JobRequest& get_request() const override { return record_.status().request(); }
  const JobDescriptor& get_descriptor() const { return descriptor_; }
  // Empty if the job writes no dataset.
  const std::string& get_output_name() const { return descriptor_.names.output; }
  bool is_running() const { return record_.status().state() == pb::JobStatus::running; }
  bool is_finished() const { return is_terminal_state(record_.status().state()); }
  pb::JobStatus get_status(const QueueWait& wait = {}) const;
  // Returns whether the job has been running since before the loss of `worker`, so that its plans may name it.
  bool may_refer_to(const WorkerInfo& worker) const;

  const pb::MemoryBudget& get_budget() const override { return budget_; }
  bool has_budget() const { return is_running() && budget_.pool() != pb::MemoryBudget::none; }
  bool is_repairing_dataset(std::uint64_t dataset_id) const {
    return is_running() && job_ && job_->is_repairing_dataset(dataset_id);
  }
  bool has_main_pool() const { return is_running() && budget_.pool() == pb::MemoryBudget::main; }
  bool is_waiting_for_budget() const;
  // See JobDescriptor::waits_for_input_in_queue.
  bool is_waiting_for_input() const { return descriptor_.waits_for_input_in_queue && pins_.may_holder_return(); }
  // Returns the result of JobDescriptor::choose_reserve_budget, cached while `reserve_bytes` and the inputs are the
  // same.
  std::optional<std::size_t> get_reserve_demand(std::size_t reserve_bytes) const;
  // Starts or continues a job that is waiting for a budget. It gives the budget back if start() leaves it queued.
  // A job that starts must also fit beside `claimed_space`, which jobs ahead of it are waiting for.
  void grant_budget(const pb::MemoryBudget& budget, bool may_wait_for_space, const SpaceLedger& claimed_space);
  // Whether an InputRepairTrigger has submitted the job.
  bool is_input_repair() const {
    return descriptor_.restores_protection && get_job_id().starts_with(kInputRepairIdPrefix);
  }
  // The job `borrower_id` gets the main pool at this job's next try_lend_budget(). An empty ID ends the loan.
  void set_borrower(const std::string& borrower_id);
  bool is_lending_budget_to(const JobRunner& job) const { return is_lending_ && borrower_id_ == job.get_job_id(); }
  JobWait get_wait() const { return wait_; }
  bool is_waiting_for_space() const { return wait_ == JobWait::kReservedSpace; }
  // See SpaceAdmission.
  void restart_deletion_wait() { space_admission_.restart_deletion_wait(); }
  const SpaceRequirement& get_required_space() const { return space_admission_.get_required_space(); }
  // Whether an earlier leader has admitted this upload, and it has not reserved its space again yet.
  bool is_resumed_upload() const { return is_resumed_upload_; }

  // See apply_earlier_outcome(). `previous_writer` is the previous unfinished job with the same output, or null.
  void stage_earlier_outcome(const pb::JobRecord& earlier, const pb::JobRecord* previous_writer);
  // See update_pending_names(). Refuses the job as soon as it cannot take effect in the order of submission.
  void update_names(const NameWriters& earlier_writers);
  bool has_pending_names() const { return !record_.pending_names().empty(); }
  // Whether this is a put whose open stream has needed no new file for no_progress_timeout.
  bool has_stalled_stream() const;

  // Throws if the job's constructor does, unless the results of `earlier_writers` may make the request valid. Records
  // the predicted time.
  void validate_request(const NameWriters& earlier_writers);
  void stage_record();
  // Stages the change from the previous leader's attempt, whose files are deleted, to a new output dataset ID.
  void stage_new_output_dataset();

  // The job stays queued if it lacks space while files are being deleted, for a limited time, or if
  // `may_wait_for_space` and other jobs have reserved it.
  void start(bool may_wait_for_space = false, pb::SortProgress progress = {});
  // Starts a sort with the `progress`, the budget and the space that it had under an earlier leader.
  void resume(pb::SortProgress progress);
  void handle_tick();

  // Takes the job's budget away. A sort first ends its round, and keeps its finished output. Other jobs are requeued.
  void preempt(const std::string& preempting_job_id);
  bool is_suspending() const { return wait_ == JobWait::kSuspension && has_budget(); }
  // The job has preempted another, and still waits for that budget.
  bool is_urgent() const { return is_urgent_ && is_waiting_for_budget(); }
  void mark_urgent() { is_urgent_ = true; }
  void request_requeue(const std::string& event_kind, const std::string& message);
  // The caller must call requeue(), and replace this object by one that is constructed from get_record().
  bool needs_requeue() const { return wait_ == JobWait::kRequeue && !is_finished(); }
  // Commits the job's return to the queue, and gives up its work so far, except for the upload of a put.
  void requeue();
  // The code of `error` is kCancelled or the reason of a failure.
  void abort(const Error& error);
  // Ends the job as cancelled, or as failed if its effect can no longer be prevented.
  void cancel();
  pb::PutAllocation allocate_put_files(const pb::PutAllocationRequest& request);
  // Throws RefusedError, without failing the job, if another client has requested the commit of other records.
  void commit_put(const pb::PutCommitRequest& request);

  const std::string& get_job_id() const override { return record_.key(); }
  const std::string& get_requested_job_id() const override { return record_.status().job_id(); }
  bool try_wait_for_input() override;
  const CoordinatorOptions& get_options() const override { return term_.options; }
  double get_seconds() const override { return term_.get_seconds(); }
  double get_elapsed_seconds() const override { return reporter_.get_elapsed_seconds(); }
  std::uint64_t generate_id() override { return term_.environment.generate_id(); }
  const WorkerMap& get_workers() const override { return cluster_.membership.get_workers(); }
  void mark_worker_slow(const std::string& worker, const pb::Slowness& slowness) override {
    cluster_.membership.set_slowness(worker, slowness);
    reporter_.confirm_slow_worker(worker, slowness);
  }
  const Membership& get_membership() const override { return cluster_.membership; }
  const SpaceLedger& get_space_ledger() const override { return cluster_.space; }
  std::uint64_t get_output_dataset_id() const override { return record_.output_dataset_id(); }
  ManifestPointer get_input(const std::string& name) const override;
  ManifestPointer find_replaced_dataset() const override;
  std::vector<ManifestPointer> list_all_datasets() const override;
  std::set<std::uint64_t> list_changing_export_ids() const override {
    return cluster_.exports.list_changing_export_ids();
  }
  const google::protobuf::RepeatedPtrField<std::string>& get_path_prefixes() const override {
    return record_.path_prefixes();
  }
  std::map<std::string, std::uint64_t> get_listed_file_counts() const override {
    return {record_.listed_file_counts().begin(), record_.listed_file_counts().end()};
  }
  void commit_listed_file_counts(const std::map<std::string, std::uint64_t>& file_counts) override;
  std::vector<ManifestPointer> pin_all_datasets() override { return pins_.pin_all_datasets(); }
  ManifestPointer pin_only_dataset(const pb::DatasetHeader& header) override {
    return pins_.pin_only_dataset(header.dataset_id());
  }
  bool is_repair_required(std::uint64_t dataset_id) const override { return pins_.is_repair_required(dataset_id); }
  void commit_scrubbed_dataset(std::uint64_t dataset_id) override;
  bool is_dataset_scrubbed(std::uint64_t dataset_id) const override;
  std::uint64_t get_scrub_id() const override;
  void reserve_space(const SpaceRequirement& requirement) override;
  bool try_acquire_budget() override;
  void release_budget() override;
  bool try_lend_budget() override;
  bool is_lending_budget() const override { return is_lending_; }
  void acknowledge_input_placement() override { pins_.acknowledge_placements(); }
  TaskId start_task(const std::string& worker, pb::TaskSpec spec, CommonSpecPointer common_spec,
                    TaskCallback callback) override;
  void add_task(TaskDefinition definition) override;
  void send_update(TaskId task_id) override { cluster_.tasks.send_update(task_id); }
  void release_task(TaskId task_id) override;
  void mark_replica_bad(const std::string& worker, std::uint64_t file_id) override;
  void set_phase(const std::string& phase) override { reporter_.set_phase(phase); }
  void add_event(const std::string& kind, const std::string& message) override { reporter_.add_event(kind, message); }
  void record_progress() override { reporter_.record_progress(); }
  void advance_progress(double elapsed_seconds, double remaining_seconds) override {
    reporter_.advance_progress(elapsed_seconds, remaining_seconds);
  }
  void commit_progress(const pb::SortProgress& progress) override;
  void update_placement(pb::Manifest manifest,
                        const std::vector<std::pair<std::string, std::uint64_t>>& rewritten_replicas) override;
  void publish(pb::Manifest manifest) override;
  void succeed() override;
  ManifestPointer find_own_output() const override;
  bool may_keep_result() const override { return record_.may_keep_result(); }
  bool may_keep_output() const override;
  void keep_result() override;
  void record_outdated_result(const std::string& reason) override;

 private:
  struct ReserveDemand {
    std::size_t reserve_bytes = 0;
    std::optional<std::size_t> budget_bytes;
  };

  // The cluster's utilization is attributed to the job that has the main pool.
  bool has_chart() const {
    return budget_.pool() == pb::MemoryBudget::main && !descriptor_.is_upload() && !is_lending_;
  }
  void set_budget(const pb::MemoryBudget& budget);
  void wait_for_budget(const std::string& phase);
  void set_wait(JobWait wait) {
    if (wait_ != JobWait::kRequeue) wait_ = wait;
  }
  // Whether this job reserves its space late, and a put is deleting second replicas for it.
  bool is_awaiting_second_replicas() const;
  // For an attempt that has waited for the writers of its inputs. Returns whether they have left the earlier result
  // current, and the job has ended with it.
  bool try_keep_result();
  std::unique_ptr<Job> make_job(pb::SortProgress progress);
  // Runs code of the job. The result of catch_job_error() fails the job, and is returned.
  std::optional<Error> run_guarded(const std::function<void()>& action);
  void run_put_request(const std::function<void()>& action);
  void handle_report(const std::string& worker, const TaskCallback& callback, const pb::TaskReport& report);
  void record_prediction(const Job& job);
  // Releases the tasks after the commit, before any DatasetCommand staged later, and deletes a sort's progress.
  void stage_attempt_end();
  void stage_end(pb::JobStatus::State state);

  ClusterState& cluster_;
  TermState& term_;
  // Has the phases that have ended, the utilization as of the last stage_record(), and no nodes.
  pb::JobRecord record_;
  const JobDescriptor descriptor_;
  // The client may have written any part of its files, so the first reservation is not checked.
  bool is_resumed_upload_;
  bool& needs_scheduling_;
  const OutcomeCallback on_outcome_;
  pb::MemoryBudget budget_;
  mutable std::optional<ReserveDemand> reserve_demand_;
  std::string borrower_id_;
  bool is_lending_ = false;
  JobWait wait_ = JobWait::kNone;
  // During JobWait::kBudget: the phase in which the job continues.
  std::string interrupted_phase_;
  // They start with the budget.
  std::map<TaskId, TaskDefinition> deferred_tasks_;
  // Set during a start by grant_budget().
  const SpaceLedger* claimed_space_ = nullptr;
  bool is_urgent_ = false;
  std::string staged_phase_;
  DatasetPins pins_{cluster_};
  SpaceAdmission space_admission_{cluster_};
  JobReporter reporter_{cluster_, record_};
  JobUsage usage_;
  StoredSortProgress stored_progress_;
  // On the job clock.
  double staged_seconds_ = 0;
  double allocation_seconds_ = 0;
  // Last, because its destructor may call this context.
  std::unique_ptr<Job> job_;
};

}  // namespace pipesort::coordinator
