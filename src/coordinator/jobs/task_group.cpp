#include "coordinator/jobs/task_group.h"

#include <utility>

namespace pipesort::coordinator {
namespace {

std::string describe_failure(const std::string& worker, const pb::TaskReport& report) {
  return attribute_error(worker, report.failure().error().message());
}

}  // namespace

void throw_task_failure(const std::string& worker, const pb::TaskReport& report) {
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
  for (const auto& [worker, task_id] : running_tasks_) context_.release_task(task_id);
  for (const TaskId task_id : ended_task_ids_) context_.release_task(task_id);
}

void TaskGroup::run(TaskSpecs specs, Callback on_done) {
  on_done_ = std::move(on_done);
  processed_bytes_ = 0;
  for (auto& entry : specs) {
    const std::string& worker = entry.first;
    pb::TaskSpec task;
    *task.mutable_dataset() = entry.second;
    outcomes_[worker].spec = std::move(entry.second);
    running_tasks_[worker] = context_.start_task(
        worker, std::move(task), [this, worker](const pb::TaskReport& report) { handle_report(worker, report); });
  }
  finish_if_done();
}

void TaskGroup::handle_report(const std::string& worker, const pb::TaskReport& report) {
  pb::TaskReport& latest_report = outcomes_.at(worker).report;
  processed_bytes_ += report.processed_bytes() - latest_report.processed_bytes();
  latest_report = report;
  if (report.state() == pb::TaskReport::running) return;
  if (report.state() == pb::TaskReport::failed && report.failure().cause() == pb::TaskFailure::permanent) {
    throw_task_failure(worker, report);
  }
  const TaskId task_id = running_tasks_.extract(worker).mapped();
  release_ == Release::kAtOnce ? context_.release_task(task_id) : ended_task_ids_.push_back(task_id);
  finish_if_done();
}

void TaskGroup::finish_if_done() {
  if (!running_tasks_.empty()) return;
  const TaskOutcomes outcomes = std::exchange(outcomes_, {});
  const Callback on_done = std::exchange(on_done_, {});
  on_done(outcomes);
}

}  // namespace pipesort::coordinator
