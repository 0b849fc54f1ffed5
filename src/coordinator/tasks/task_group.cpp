#include "coordinator/tasks/task_group.h"

#include <utility>

namespace pipesort::coordinator {
namespace {

constexpr int kBatchFileCount = 2000;

// Returns the index after the batch, or zero if the list ends there. `spec` is left as it was.
template <typename GetList>
int copy_list_batch(pb::DatasetTaskSpec& spec, int first_index, pb::DatasetTaskSpec& batch, GetList get_list) {
  auto list = std::move(*get_list(spec));
  batch = spec;
  const int end_index = std::min(first_index + kBatchFileCount, list.size());
  get_list(batch)->Assign(list.begin() + first_index, list.begin() + end_index);
  *get_list(spec) = std::move(list);
  return end_index == get_list(spec)->size() ? 0 : end_index;
}

// The same for any spec. Only the kinds that treat each file by itself are divided.
int copy_batch(pb::DatasetTaskSpec& spec, int first_index, pb::DatasetTaskSpec& batch) {
  const auto copy = [&](auto get_list) { return copy_list_batch(spec, first_index, batch, get_list); };
  if (spec.has_confirm()) return copy([](auto& task) { return task.mutable_confirm()->mutable_files(); });
  if (spec.has_copy()) return copy([](auto& task) { return task.mutable_copy()->mutable_files(); });
  if (spec.has_scan()) return copy([](auto& task) { return task.mutable_scan()->mutable_sections(); });
  batch = spec;
  return 0;
}

std::string describe_failure(const std::string& worker, const pb::TaskReport& report) {
  return attribute_error(worker, report.failure().error().message());
}

}  // namespace

void throw_task_failure(const std::string& worker, const pb::TaskReport& report) {
  if (report.failure().is_proof_failure()) throw ProofError("{}", describe_failure(worker, report));
  const auto code = static_cast<ErrorCode>(report.failure().error().code());
  const bool is_request_error = code == ErrorCode::kInvalidInput || code == ErrorCode::kRefused;
  throw Error(is_request_error ? code : ErrorCode::kFailed, "{}", describe_failure(worker, report));
}

pb::DatasetTaskSpec& get_or_add_spec(TaskSpecs& specs, const std::string& worker, const pb::DatasetHeader& header) {
  pb::DatasetTaskSpec& spec = specs[worker];
  spec.set_dataset_id(header.dataset_id());
  spec.set_record_size(header.record_size());
  return spec;
}

std::string attribute_error(const std::string& worker, const std::string& message) {
  const std::string name = "worker " + worker;
  return message.starts_with(name + ":") || message.starts_with(name + " ") ? message : name + ": " + message;
}

std::string describe_first_failure(const TaskOutcomes& outcomes) {
  for (const auto& [worker, outcome] : outcomes) {
    if (!outcome.has_succeeded()) return describe_failure(worker, outcome.report);
  }
  return {};
}

TaskGroup::~TaskGroup() {
  for (const auto& [worker, task] : running_tasks_) context_.release_task(task.task_id);
  for (const TaskId task_id : ended_task_ids_) context_.release_task(task_id);
}

void TaskGroup::run(TaskSpecs specs, Callback on_done, OnLoss on_loss, CommonSpecPointer common_spec) {
  common_spec_ = std::move(common_spec);
  on_done_ = std::move(on_done);
  on_loss_ = on_loss;
  processed_bytes_ = 0;
  for (auto& entry : specs) {
    outcomes_[entry.first].spec = std::move(entry.second);
    start_batch(entry.first, /*first_file_index=*/0);
  }
  finish_if_done();
}

void TaskGroup::start_batch(const std::string& worker, int first_file_index) {
  TaskOutcome& outcome = outcomes_.at(worker);
  RunningTask& task = running_tasks_[worker];
  pb::TaskSpec spec;
  task.next_file_index = copy_batch(outcome.spec, first_file_index, *spec.mutable_dataset());
  task.earlier_processed_bytes = outcome.report.processed_bytes();
  task.task_id = context_.start_task(worker, std::move(spec), common_spec_,
                                     [this, worker](const pb::TaskReport& report) { handle_report(worker, report); });
}

void TaskGroup::handle_report(const std::string& worker, const pb::TaskReport& report) {
  const RunningTask task = running_tasks_.at(worker);
  pb::TaskReport& total = outcomes_.at(worker).report;
  const std::uint64_t task_bytes = task.earlier_processed_bytes + report.processed_bytes();
  processed_bytes_ += task_bytes - total.processed_bytes();
  if (report.state() != pb::TaskReport::running) total.MergeFrom(report);
  total.set_processed_bytes(task_bytes);
  if (report.state() == pb::TaskReport::running) return;
  if (report.state() == pb::TaskReport::failed && report.failure().cause() == pb::TaskFailure::permanent &&
      permanent_failure_ == PermanentFailure::kThrow) {
    throw_task_failure(worker, report);
  }
  release_ == Release::kAtOnce ? context_.release_task(task.task_id) : ended_task_ids_.push_back(task.task_id);
  if (report.state() == pb::TaskReport::succeeded && task.next_file_index > 0) {
    return start_batch(worker, task.next_file_index);
  }
  running_tasks_.erase(worker);
  if (report.failure().is_loss() && on_loss_ == OnLoss::kEndRun) {
    for (const auto& [other_worker, other_task] : std::exchange(running_tasks_, {})) {
      context_.release_task(other_task.task_id);
      outcomes_.erase(other_worker);
    }
  }
  finish_if_done();
}

void TaskGroup::finish_if_done() {
  if (!running_tasks_.empty()) return;
  const TaskOutcomes outcomes = std::exchange(outcomes_, {});
  const Callback on_done = std::exchange(on_done_, {});
  common_spec_.reset();
  on_done(outcomes);
}

}  // namespace pipesort::coordinator
