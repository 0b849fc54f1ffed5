#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "coordinator/core/job.h"
#include "coordinator/core/membership.h"

namespace pipesort::coordinator {

// A task on one incarnation of one worker. The messages of a round are large and mostly the same for all members, so
// the functions build them on demand in an object of the job, which the dispatcher uses at once and leaves unchanged.
struct TaskDefinition {
  TaskId task_id = 0;
  std::string worker;
  std::uint64_t incarnation = 0;
  // Null for a task that an earlier leader has started.
  std::function<pb::TaskSpec&()> build_spec;
  // Set for the task of a round. Its callback gets reports after success too, since it may still fail or be lost.
  std::function<pb::RoundUpdate&()> build_update;
  TaskCallback callback;
};

// Returns a task with a fixed spec, for the current incarnation of `worker`.
TaskDefinition define_task(TaskId task_id, const WorkerMap& workers, const std::string& worker, pb::TaskSpec spec,
                           TaskCallback callback);

// Keeps the tasks of the workers equal to those that the jobs expect, across reconnects and failovers.
class TaskDispatcher {
 public:
  explicit TaskDispatcher(Membership& membership) : membership_(membership) {}

  bool has_tasks(const std::string& worker) const;
  void add_task(TaskDefinition definition);
  // Adds a task for the current incarnation of `worker`, and returns `task_id`.
  TaskId start_task(TaskId task_id, const std::string& worker, pb::TaskSpec spec, TaskCallback callback);
  // These ignore an unknown task.
  void send_update(TaskId task_id);
  void release_task(TaskId task_id);

  // Releases the reported tasks that are unknown, repeats commands that may have been lost, and queues the loss of
  // tasks that the worker no longer has. Does not deliver the reports.
  void reconcile_tasks(const WorkerInfo& worker, const pb::Registration& registration);
  void handle_report(const WorkerInfo& worker, const pb::TaskReport& report);
  // Queues the loss of all tasks of `worker`.
  void handle_worker_lost(const std::string& worker);
  // Calls the callbacks of the queued losses. Returns whether there were any.
  bool deliver_losses();

  // Forgets all tasks without releasing them, so that the next leader finds them.
  void clear();

 private:
  struct Task {
    TaskDefinition definition;
    // The worker is known to have received the task.
    bool is_acknowledged = false;
    // The callback has had its last report.
    bool is_finished = false;
    // See TaskSpec.heap_bytes.
    std::uint64_t heap_bytes = 0;
    // The whole spec has been sent on the current connection.
    bool is_spec_sent = false;
  };

  std::shared_ptr<Task> find_task(TaskId task_id) const;
  // Returns null, and queues a permanent failure of the task, if `build` throws.
  template <typename Message>
  Message* build_message(const Task& task, const std::function<Message&()>& build);
  // Sends the spec, or first a request for memory if it is large.
  void send_start(Task& task);
  void send_spec(Task& task, pb::TaskSpec& spec);
  void queue_loss(const Task& task, std::string_view reason);
  pb::TaskFailure& queue_failure(const Task& task, ErrorCode code, const std::string& message);
  static void deliver_report(Task& task, const pb::TaskReport& report);

  Membership& membership_;
  // Shared, so that a callback can release its own task.
  std::map<TaskId, std::shared_ptr<Task>> tasks_;
  std::map<std::string, std::set<TaskId>> task_ids_by_worker_;
  std::deque<pb::TaskReport> queued_losses_;
};

}  // namespace pipesort::coordinator
