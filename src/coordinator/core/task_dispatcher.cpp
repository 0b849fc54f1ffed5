#include "coordinator/core/task_dispatcher.h"

#include <utility>

#include "coordinator/core/job_error.h"
#include "net/transport/message.h"
#include "plan/task_memory.h"

namespace pipesort::coordinator {
namespace {

// Returns the heap memory that a worker needs for the parsed spec and for its own state of each file, or zero if that
// fits in its spare memory. journal/many-files.md has the measurements.
std::uint64_t estimate_heap_bytes(const pb::TaskSpec& spec) {
  constexpr std::size_t kMaxHeapBytesPerSpecByte = 8;
  constexpr std::size_t kRoundBytesPerFile = 128;
  if (spec.ByteSizeLong() * kMaxHeapBytesPerSpecByte <= plan::kSpareTaskHeapBytes) return 0;
  return spec.SpaceUsedLong() * 5 / 4 + 2 * spec.ByteSizeLong() + kRoundBytesPerFile * spec.round().input_files_size();
}

pb::TaskReport expand_listing(pb::TaskReport report) {
  pb::DatasetTaskResult& result = *report.mutable_dataset_result();
  result.MergeFrom(net::parse_message<pb::DatasetTaskResult>(result.serialized_listing()));
  result.clear_serialized_listing();
  for (pb::ListedFile& listed : *result.mutable_listed_files()) {
    if (listed.matched_path().empty()) listed.set_matched_path(listed.file().path());
  }
  return report;
}

}  // namespace

TaskDefinition define_task(TaskId task_id, const WorkerMap& workers, const std::string& worker, pb::TaskSpec spec,
                           TaskCallback callback) {
  const auto entry = workers.find(worker);
  return {.task_id = task_id,
          .worker = worker,
          .incarnation = entry == workers.end() ? 0 : entry->second.incarnation,
          .build_spec = [spec = std::move(spec)]() mutable -> pb::TaskSpec& { return spec; },
          .callback = std::move(callback)};
}

std::shared_ptr<TaskDispatcher::Task> TaskDispatcher::find_task(TaskId task_id) const {
  const auto entry = tasks_.find(task_id);
  return entry == tasks_.end() ? nullptr : entry->second;
}

bool TaskDispatcher::has_tasks(const std::string& worker) const {
  const auto entry = task_ids_by_worker_.find(worker);
  return entry != task_ids_by_worker_.end() && !entry->second.empty();
}

void TaskDispatcher::add_task(TaskDefinition definition) {
  const bool is_new = definition.build_spec != nullptr;
  const auto task = std::make_shared<Task>(Task{.definition = std::move(definition), .is_acknowledged = !is_new});
  const std::string& name = task->definition.worker;
  tasks_[task->definition.task_id] = task;
  task_ids_by_worker_[name].insert(task->definition.task_id);

  if (!is_new && membership_.is_awaited(name)) return;
  const auto worker = membership_.get_workers().find(name);
  if (worker == membership_.get_workers().end() || !worker->second.is_live ||
      worker->second.incarnation != task->definition.incarnation) {
    queue_loss(*task, "is down");
  } else if (is_new) {
    send_start(*task);
  }
}

TaskId TaskDispatcher::start_task(TaskId task_id, const std::string& worker, pb::TaskSpec spec, TaskCallback callback) {
  add_task(define_task(task_id, membership_.get_workers(), worker, std::move(spec), std::move(callback)));
  return task_id;
}

template <typename Message>
Message* TaskDispatcher::build_message(const Task& task, const std::function<Message&()>& build) {
  Message* message = nullptr;
  if (const std::optional<Error> error = catch_job_error([&] { message = &build(); })) {
    queue_failure(task, error->get_code(), error->what());
  }
  return message;
}

void TaskDispatcher::send_start(Task& task) {
  pb::TaskSpec* const built_spec = build_message(task, task.definition.build_spec);
  if (built_spec == nullptr) return;
  pb::TaskSpec& spec = *built_spec;
  task.heap_bytes = estimate_heap_bytes(spec);
  if (task.heap_bytes == 0) return send_spec(task, spec);
  try {
    // A round divides the whole arena among its stages, and waits forever if a part of it is missing.
    plan::check_task_heap(task.heap_bytes, membership_.get_workers().at(task.definition.worker).hardware.memory_bytes(),
                          spec.has_round() ? plan::kMinUnclampedMemoryBytes : plan::kMinWorkerMemoryBytes);
  } catch (const RefusedError& error) {
    queue_failure(task, error.get_code(), error.what());
    return;
  }
  pb::TaskSpec announcement;
  announcement.set_job_id(spec.job_id());
  *announcement.mutable_budget() = spec.budget();
  announcement.set_priority(spec.priority());
  announcement.set_is_repair(spec.is_repair());
  send_spec(task, announcement);
  task.is_spec_sent = false;
}

void TaskDispatcher::send_spec(Task& task, pb::TaskSpec& spec) {
  spec.set_task_id(task.definition.task_id);
  spec.set_heap_bytes(task.heap_bytes);
  pb::CoordinatorMessage message;
  message.add_start_tasks()->Swap(&spec);
  membership_.send(task.definition.worker, message);
  spec.Swap(message.mutable_start_tasks(0));
  task.is_spec_sent = true;
}

void TaskDispatcher::send_update(TaskId task_id) {
  const std::shared_ptr<Task> task = find_task(task_id);
  // The worker of a lost task may have restarted without it.
  if (!task || task->is_finished || !task->definition.build_update ||
      !membership_.is_connected(task->definition.worker))
    return;
  pb::CoordinatorMessage message;
  pb::TaskUpdate& update = *message.add_update_tasks();
  update.set_task_id(task_id);
  pb::RoundUpdate* const round = build_message(*task, task->definition.build_update);
  if (round == nullptr) return;
  update.mutable_round()->Swap(round);
  membership_.send(task->definition.worker, message);
  round->Swap(update.mutable_round());
}

void TaskDispatcher::release_task(TaskId task_id) {
  const auto node = tasks_.extract(task_id);
  if (!node) return;
  const std::string& name = node.mapped()->definition.worker;
  task_ids_by_worker_.at(name).erase(task_id);
  pb::CoordinatorMessage message;
  message.add_release_task_ids(task_id);
  membership_.send(name, message);
}

void TaskDispatcher::reconcile_tasks(const WorkerInfo& worker, const pb::Registration& registration) {
  const std::set<TaskId>& expected_ids = task_ids_by_worker_[worker.name];
  std::set<TaskId> reported_ids;
  pb::CoordinatorMessage releases;
  for (const pb::TaskReport& report : registration.tasks()) {
    reported_ids.insert(report.task_id());
    if (!expected_ids.contains(report.task_id())) releases.add_release_task_ids(report.task_id());
  }
  if (!releases.release_task_ids().empty()) membership_.send(worker.name, releases);

  for (const TaskId task_id : expected_ids) {
    Task& task = *tasks_.at(task_id);
    task.is_spec_sent = false;
    const bool is_reported = reported_ids.contains(task_id);
    if (task.is_finished) continue;
    if (task.definition.incarnation != worker.incarnation) {
      queue_loss(task, "has restarted");
    } else if (!is_reported && task.is_acknowledged) {
      queue_loss(task, "no longer has the task");
    } else {
      if (!is_reported) send_start(task);
      send_update(task_id);
    }
  }
}

void TaskDispatcher::handle_report(const WorkerInfo& worker, const pb::TaskReport& report) {
  const std::shared_ptr<Task> task = find_task(report.task_id());
  if (!task || task->definition.worker != worker.name || task->definition.incarnation != worker.incarnation) return;
  task->is_acknowledged = true;
  if (report.needs_spec() && !task->is_spec_sent && !task->is_finished) {
    if (!task->definition.build_spec) return queue_loss(*task, "never got the task from the earlier leader");
    if (pb::TaskSpec* spec = build_message(*task, task->definition.build_spec)) send_spec(*task, *spec);
    send_update(report.task_id());
  }
  if (report.dataset_result().serialized_listing().empty()) return deliver_report(*task, report);
  deliver_report(*task, expand_listing(report));
}

void TaskDispatcher::deliver_report(Task& task, const pb::TaskReport& report) {
  if (task.is_finished) return;
  task.is_finished = report.state() == pb::TaskReport::failed ||
                     (report.state() == pb::TaskReport::succeeded && !task.definition.build_update);
  task.definition.callback(report);
}

void TaskDispatcher::handle_worker_lost(const std::string& worker) {
  for (const TaskId task_id : task_ids_by_worker_[worker]) queue_loss(*tasks_.at(task_id), "is down");
}

void TaskDispatcher::queue_loss(const Task& task, std::string_view reason) {
  pb::TaskFailure& failure =
      queue_failure(task, ErrorCode::kFailed, fmt::format("worker {} {}", task.definition.worker, reason));
  failure.set_cause(pb::TaskFailure::transient);
  failure.set_is_loss(true);
}

pb::TaskFailure& TaskDispatcher::queue_failure(const Task& task, ErrorCode code, const std::string& message) {
  pb::TaskReport& report = queued_losses_.emplace_back();
  report.set_task_id(task.definition.task_id);
  report.set_state(pb::TaskReport::failed);
  pb::TaskFailure& failure = *report.mutable_failure();
  failure.mutable_error()->set_code(static_cast<std::uint32_t>(code));
  failure.mutable_error()->set_message(message);
  return failure;
}

bool TaskDispatcher::deliver_losses() {
  const std::deque<pb::TaskReport> reports = std::exchange(queued_losses_, {});
  for (const pb::TaskReport& report : reports) {
    if (const std::shared_ptr<Task> task = find_task(report.task_id())) deliver_report(*task, report);
  }
  return !reports.empty();
}

void TaskDispatcher::clear() {
  tasks_.clear();
  task_ids_by_worker_.clear();
  queued_losses_.clear();
}

}  // namespace pipesort::coordinator
