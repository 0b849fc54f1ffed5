#pragma once

#include <gmock/gmock.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/jobs/create_job.h"
#include "record/tally.h"

namespace pipesort::coordinator {

// Matches a function that throws an Error with `code` and a message that contains `text`.
inline auto throws_error(ErrorCode code, const std::string& text) {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_code, code),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

class FakeJobContext;

// Creates a generate, put, import, verify or repair job.
inline std::unique_ptr<Job> create_job(const pb::JobRequest& request, FakeJobContext& context);

// A JobContext whose workers, named w0, w1 and so on, carry out generate, copy and confirm tasks on a set of file IDs,
// and answer other tasks with `answer_task`.
class FakeJobContext final : public ImportJobContext, public RepairJobContext {
 public:
  static constexpr std::size_t kDiskCount = 4;
  using ReplicaId = std::pair<std::string, std::uint64_t>;

  explicit FakeJobContext(std::size_t worker_count) {
    for (std::size_t index = 0; index < worker_count; ++index) {
      const std::string name = fmt::format("w{}", index);
      workers[name] = {.name = name, .incarnation = 1, .address = name, .host = name, .failure_domain = name};
      for (std::size_t disk_index = 0; disk_index < kDiskCount; ++disk_index) {
        pb::DiskStatus& disk = workers[name].disks.emplace_back();
        disk.set_file_system_id(disk_index);
        disk.set_available_bytes(std::uint64_t{1} << 50);
      }
      workers[name].is_live = true;
    }
  }

  // Ends the oldest task.
  void run_next_task() {
    const Task task = tasks_.begin()->second;
    tasks_.erase(tasks_.begin());
    pb::TaskReport report;
    report.set_state(pb::TaskReport::succeeded);
    const bool is_live = workers.at(task.worker).is_live;
    if (is_live && !failing_workers.contains(task.worker)) {
      execute(task.worker, task.spec, report);
    } else {
      report.set_state(pb::TaskReport::failed);
      report.mutable_failure()->set_cause(pb::TaskFailure::transient);
      report.mutable_failure()->mutable_error()->set_message(is_live ? "no thread" : "lost");
    }
    ++executed_task_counts[task.spec.kind_case()];
    task.callback(report);
  }

  void run_all_tasks() {
    while (!tasks_.empty()) run_next_task();
  }

  void run_job(const pb::JobRequest& request) {
    const std::unique_ptr<Job> job = create_job(request, *this);
    job->start();
    run_all_tasks();
  }

  // Runs a generate job, and names its output "data".
  const pb::Manifest& generate_dataset(std::uint64_t record_count, std::uint32_t replica_count) {
    pb::JobRequest request;
    request.mutable_generate()->set_record_count(record_count);
    request.mutable_generate()->set_replica_count(replica_count);
    run_job(request);
    has_succeeded = false;
    executed_task_counts.clear();
    return dataset;
  }

  std::size_t get_pending_task_count() const { return tasks_.size(); }

  const std::string& get_job_id() const override { return job_id_; }
  const std::string& get_requested_job_id() const override { return job_id_; }
  bool try_wait_for_input() override { return false; }
  const CoordinatorOptions& get_options() const override { return options_; }
  double get_seconds() const override { return seconds; }
  std::uint64_t generate_id() override { return ++last_id_; }
  const WorkerMap& get_workers() const override { return workers; }
  ManifestPointer get_input(const std::string& name) const override {
    return std::make_shared<pb::Manifest>(name == "data" ? dataset : input);
  }
  ManifestPointer find_replaced_dataset() const override { return replaced_dataset; }
  std::vector<ManifestPointer> list_all_datasets() const override { return {get_input("data")}; }
  std::set<std::uint64_t> list_changing_export_ids() const override { return {}; }
  const google::protobuf::RepeatedPtrField<std::string>& get_path_prefixes() const override {
    return pb::ListTask::default_instance().path_prefixes();
  }
  std::map<std::string, std::uint64_t> get_listed_file_counts() const override { return {}; }
  void commit_listed_file_counts(const std::map<std::string, std::uint64_t>& /*file_counts*/) override {}
  ManifestPointer find_own_output() const override { return nullptr; }
  bool may_keep_result() const override { return false; }
  bool may_keep_output() const override { return false; }
  void keep_result() override { ADD_FAILURE() << "the job has no earlier result"; }
  void record_outdated_result(const std::string& reason) override { ADD_FAILURE() << reason; }
  std::vector<ManifestPointer> pin_all_datasets() override { return {get_input("data")}; }
  ManifestPointer pin_only_dataset(const pb::DatasetHeader& /*header*/) override { return get_input("data"); }
  bool is_repair_required(std::uint64_t /*dataset_id*/) const override { return true; }
  void commit_scrubbed_dataset(std::uint64_t dataset_id) override { scrubbed_dataset_ids_.insert(dataset_id); }
  bool is_dataset_scrubbed(std::uint64_t dataset_id) const override {
    return scrubbed_dataset_ids_.contains(dataset_id);
  }
  std::uint64_t get_scrub_id() const override { return 0; }
  std::uint64_t get_output_dataset_id() const override { return 1; }
  const SpaceLedger& get_space_ledger() const override { return ledger_; }
  void reserve_space(const SpaceRequirement& requirement) override {
    if (refuses_reservations) throw InsufficientSpaceError("not enough disk space");
    reservation = requirement;
  }
  TaskId start_task(const std::string& worker, pb::TaskSpec spec, CommonSpecPointer common_spec,
                    TaskCallback callback) override {
    tasks_[++last_id_] = {worker, (common_spec ? common_spec->build_spec(spec) : spec).dataset(), std::move(callback)};
    return last_id_;
  }
  void release_task(TaskId task_id) override { tasks_.erase(task_id); }
  void mark_replica_bad(const std::string& worker, std::uint64_t file_id) override {
    workers.at(worker).bad_file_ids.insert(file_id);
  }
  void set_phase(const std::string& /*phase*/) override {}
  void add_event(const std::string& kind, const std::string& /*message*/) override { ++event_counts[kind]; }
  void record_progress() override {}
  void update_placement(pb::Manifest manifest, const std::vector<ReplicaId>& rewritten_replicas) override {
    dataset = std::move(manifest);
    for (const auto& [worker, file_id] : rewritten_replicas) workers.at(worker).bad_file_ids.erase(file_id);
  }
  void publish(pb::Manifest manifest) override {
    dataset = std::move(manifest);
    dataset.mutable_header()->set_name("data");
    has_succeeded = true;
  }
  void succeed() override { has_succeeded = true; }

  WorkerMap workers;
  std::set<ReplicaId> stored_replicas;
  // Workers on which every write fails.
  std::set<std::string> full_workers;
  // Live workers on which every task fails with a transient cause.
  std::set<std::string> failing_workers;
  std::function<void(const std::string& worker, const pb::DatasetTaskSpec&, pb::TaskReport&)> answer_task;
  double seconds = 0;
  pb::Manifest dataset;
  pb::Manifest input;
  ManifestPointer replaced_dataset;
  bool has_succeeded = false;
  bool refuses_reservations = false;
  SpaceRequirement reservation;
  std::map<std::string, int> event_counts;
  std::map<pb::DatasetTaskSpec::KindCase, int> executed_task_counts;

 private:
  struct Task {
    std::string worker;
    pb::DatasetTaskSpec spec;
    TaskCallback callback;
  };

  bool can_read(const pb::DataFile& file, const pb::Replica& replica) const {
    return workers.at(replica.worker()).is_live &&
           (replica.has_imported() || stored_replicas.contains({replica.worker(), file.id()}));
  }

  pb::FileResult& write_replica(const std::string& worker, std::uint64_t file_id, bool has_source,
                                pb::TaskReport& report) {
    pb::FileResult& result = *report.mutable_dataset_result()->add_files();
    result.set_file_id(file_id);
    if (has_source && !full_workers.contains(worker)) {
      stored_replicas.emplace(worker, file_id);
    } else {
      result.set_failure(has_source ? "no space" : "no source");
    }
    return result;
  }

  void execute(const std::string& worker, const pb::DatasetTaskSpec& spec, pb::TaskReport& report) {
    for (const pb::GenerateTask::File& file : spec.generate().files()) {
      const record::Tally tally{file.record_count(),
                                record::get_ordinal_coverage(file.first_ordinal(), file.record_count())};
      *write_replica(worker, file.file_id(), /*has_source=*/true, report).mutable_tally() = tally.to_message();
    }
    for (const pb::CopyTask::File& file : spec.copy().files()) {
      const auto is_readable = [&](const pb::Replica& replica) { return can_read(file.source(), replica); };
      write_replica(file.target_worker().empty() ? worker : file.target_worker(), file.source().id(),
                    spec.copy().has_parity_sources() || std::ranges::any_of(file.source().replicas(), is_readable),
                    report);
    }
    for (const pb::DataFile& file : spec.confirm().files()) {
      if (can_read(file, file.replicas(0))) continue;
      pb::FileResult& result = *report.mutable_dataset_result()->add_files();
      result.set_file_id(file.id());
      result.set_failure("missing");
    }
    if (!spec.has_generate() && !spec.has_copy() && !spec.has_confirm()) answer_task(worker, spec, report);
  }

  const std::string job_id_ = "job";
  const CoordinatorOptions options_;
  const SpaceLedger ledger_{workers};
  std::uint64_t last_id_ = 0;
  std::map<TaskId, Task> tasks_;
  std::set<std::uint64_t> scrubbed_dataset_ids_;
};

inline std::unique_ptr<Job> create_job(const pb::JobRequest& request, FakeJobContext& context) {
  if (request.has_put()) return create_put_job(request.put(), context);
  if (request.has_import()) return create_import_job(request.import(), context);
  if (request.has_verify()) return create_verify_job(request.verify(), context);
  if (request.has_repair()) return create_repair_job(request.repair(), context);
  return create_generate_job(request.generate(), context);
}

// Expects that each file has exactly `replica_count` replicas, all readable and on distinct workers.
inline void expect_replicated(const FakeJobContext& context, const pb::Manifest& manifest, int replica_count) {
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      std::set<std::string> holders;
      for (const pb::Replica& replica : file.replicas()) {
        const bool is_stored =
            replica.has_imported() || context.stored_replicas.contains({replica.worker(), file.id()});
        if (is_stored && is_replica_usable(context.workers, file.id(), replica)) holders.insert(replica.worker());
      }
      ASSERT_EQ(file.replicas_size(), replica_count) << file.DebugString();
      ASSERT_EQ(std::ssize(holders), replica_count) << file.DebugString();
    }
  }
}

}  // namespace pipesort::coordinator
