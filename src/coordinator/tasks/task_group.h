#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// Tasks by worker name.
using TaskSpecs = std::map<std::string, pb::DatasetTaskSpec>;

// Returns the spec for `worker`, after adding it with the dataset's ID and record size if it is missing.
pb::DatasetTaskSpec& get_or_add_spec(TaskSpecs& specs, const std::string& worker, const pb::DatasetHeader& header);

struct TaskOutcome {
  pb::DatasetTaskSpec spec;
  // The terminal report.
  pb::TaskReport report;

  bool has_succeeded() const { return report.state() == pb::TaskReport::succeeded; }
};

using TaskOutcomes = std::map<std::string, TaskOutcome>;

// Returns `message` prefixed with "worker NAME: ", unless it starts with that name already.
std::string attribute_error(const std::string& worker, const std::string& message);

// Returns the message of the first failed task, with the worker's name, or an empty string if all succeeded.
std::string describe_first_failure(const TaskOutcomes& outcomes);

// Runs one dataset task on each of several workers, and reports when all have ended. Destruction releases the tasks.
// A long list of files is sent in consecutive batches, so that it costs the worker little memory.
class TaskGroup {
 public:
  using Callback = std::function<void(const TaskOutcomes&)>;

  // When a task that has ended is released.
  enum class Release : std::uint8_t { kAtOnce, kOnDestruction };

  // Whether the permanent failure of a task is thrown as an Error, which fails the job at once, or is its outcome.
  enum class PermanentFailure : std::uint8_t { kThrow, kReport };

  explicit TaskGroup(JobContext& context, Release release = Release::kAtOnce,
                     PermanentFailure permanent_failure = PermanentFailure::kThrow)
      : context_(context), release_(release), permanent_failure_(permanent_failure) {}
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup();

  // Whether the loss of a worker also releases the other running tasks, which then have no outcome.
  enum class OnLoss : std::uint8_t { kContinue, kEndRun };

  // The previous run must have ended. `on_done` may call run() or destroy the group; it is called from inside run() if
  // `specs` is empty. The workers get `common_spec` merged into their specs, and the outcomes do not have it.
  void run(TaskSpecs specs, Callback on_done, OnLoss on_loss = OnLoss::kContinue,
           CommonSpecPointer common_spec = nullptr);

  // Returns the sum over the tasks of the latest run.
  std::uint64_t get_processed_bytes() const { return processed_bytes_; }

 private:
  struct RunningTask {
    TaskId task_id = 0;
    // The first file of the next batch, or zero if this batch is the last.
    int next_file_index = 0;
    std::uint64_t earlier_processed_bytes = 0;
  };

  void start_batch(const std::string& worker, int first_file_index);
  void handle_report(const std::string& worker, const pb::TaskReport& report);
  void finish_if_done();

  JobContext& context_;
  const Release release_;
  const PermanentFailure permanent_failure_;
  std::map<std::string, RunningTask> running_tasks_;
  std::vector<TaskId> ended_task_ids_;
  TaskOutcomes outcomes_;
  Callback on_done_;
  CommonSpecPointer common_spec_;
  OnLoss on_loss_ = OnLoss::kContinue;
  std::uint64_t processed_bytes_ = 0;
};

// Throws the Error that ends a job after the permanent failure in `report`.
[[noreturn]] void throw_task_failure(const std::string& worker, const pb::TaskReport& report);

}  // namespace pipesort::coordinator
