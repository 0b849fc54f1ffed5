#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "worker/task.h"

namespace pipesort::worker {

// The tasks of one worker, each on its own thread. Only the destructor blocks. Not thread-safe.
class TaskTable {
 public:
  using Reports = google::protobuf::RepeatedPtrField<pb::TaskReport>;

  enum class ReportScope : std::uint8_t {
    // Tasks that have changed since their last report.
    kChanged,
    // Those, and all running tasks.
    kRunning,
    // Every task in full, for a new connection.
    kAll,
  };

  // The callbacks run on any thread. `get_usage` returns the process's cumulative counters. `on_change` asks for a call
  // of collect_reports(), and must not block.
  TaskTable(TaskFactory factory, std::function<pb::NodeUsage()> get_usage, std::function<void()> on_change);
  // Stops all tasks and waits for them.
  ~TaskTable();

  // Does nothing if the task exists, unless it waits for this spec. Sets `heap`, `notify` and `report_success` in
  // `context`, and limits it to the budget of `spec`.
  void start_task(pb::TaskSpec spec, WorkerContext context);

  // Both ignore an unknown task ID.
  void update_task(const pb::TaskUpdate& update);
  void release_task(std::uint64_t task_id);

  void collect_reports(ReportScope scope, Reports& reports);

 private:
  struct Entry;

  // Shares the counters and the reserve with another task of the job, if there is one.
  std::unique_ptr<Entry> create_entry(const pb::TaskSpec& spec, const WorkerContext& context) const;
  void announce_task(Entry& entry, std::size_t heap_bytes);
  void run_task(Entry& entry, const std::stop_token& release);
  void set_outcome(Entry& entry, const std::exception_ptr& error);
  void mark_changed(Entry& entry);

  const TaskFactory factory_;
  const std::function<pb::NodeUsage()> get_usage_;
  const std::function<void()> on_change_;
  std::map<std::uint64_t, std::unique_ptr<Entry>> entries_;
  // Released tasks whose threads have not been joined.
  std::vector<std::unique_ptr<Entry>> released_entries_;
};

}  // namespace pipesort::worker
