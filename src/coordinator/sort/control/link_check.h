#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/health/network_measurement.h"
#include "coordinator/sort/sort_admission.h"

namespace pipesort::coordinator {

// Returns the workers that are certainly slower than `sufficient_rate`. `tasks` names the peers of each checked worker,
// and `rates` has the results that have arrived.
std::vector<std::string> find_slow_links(const MeasurementTasks& tasks, const std::map<std::string, double>& rates,
                                         double sufficient_rate);

// Finds and marks the slow links before the first round of a long sort, so that no round has to end for them.
class LinkCheck {
 public:
  // `context` must outlive the object. `on_end` is called when a check has ended, but never from try_start().
  LinkCheck(ResumableJobContext& context, std::function<void()> on_end)
      : context_(context), on_end_(std::move(on_end)) {}
  LinkCheck(const LinkCheck&) = delete;
  LinkCheck& operator=(const LinkCheck&) = delete;
  ~LinkCheck() { release_tasks(); }

  // Returns whether a check has started. Only the first call can start one.
  bool try_start(WorkerList receivers, const plan::SortPlan& model);
  bool is_running() const { return !task_ids_.empty(); }
  // Call it on each tick while it is running.
  void handle_tick();

 private:
  void handle_report(const std::string& worker, const pb::TaskReport& report);
  void finish_check();
  void release_tasks();

  ResumableJobContext& context_;
  const std::function<void()> on_end_;
  std::optional<double> start_seconds_;
  double needed_rate_ = 0;
  MeasurementTasks tasks_;
  // These two are by worker.
  std::map<std::string, TaskId> task_ids_;
  std::map<std::string, double> rates_;
};

}  // namespace pipesort::coordinator
