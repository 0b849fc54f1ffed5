#include "coordinator/core/export_collector.h"

#include <algorithm>
#include <limits>

namespace pipesort::coordinator {
namespace {

constexpr double kMinCleanupRetrySeconds = 0.5;
constexpr double kMaxCleanupRetrySeconds = 600;

}  // namespace

void ExportCollector::handle_tick() {
  registry_.stage_cleanup_progress();
  for (const auto& [name, worker] : membership_.get_workers()) {
    WorkerState& state = workers_[name];
    if (!worker.is_live || state.has_task) continue;
    if (state.incarnation != worker.incarnation || state.state_change_count != registry_.get_state_change_count()) {
      state = {.incarnation = worker.incarnation, .state_change_count = registry_.get_state_change_count()};
    }
    if (term_.get_seconds() >= state.retry_seconds) start_task(worker, state);
  }
}

void ExportCollector::start_task(const WorkerInfo& worker, WorkerState& state) {
  pb::ExportTask task;
  task.set_step(pb::ExportTask::remove);
  *task.mutable_cleanups() = registry_.list_cleanups(worker.name);
  if (task.cleanups().empty()) {
    state.retry_seconds = std::numeric_limits<double>::infinity();
    return;
  }
  pb::TaskSpec spec;
  *spec.mutable_dataset()->mutable_export_() = task;
  const auto handle_report = [this, &state, name = worker.name, task](const pb::TaskReport& report) {
    if (report.state() == pb::TaskReport::running) return;
    registry_.record_cleanups(name, task, report.dataset_result().export_());
    state.has_task = false;
    state.delay_seconds = std::clamp(2 * state.delay_seconds, kMinCleanupRetrySeconds, kMaxCleanupRetrySeconds);
    state.retry_seconds = term_.get_seconds() + state.delay_seconds;
    tasks_.release_task(report.task_id());
  };
  state.has_task = true;
  tasks_.start_task(term_.environment.generate_id(), worker.name, std::move(spec), handle_report);
}

}  // namespace pipesort::coordinator
