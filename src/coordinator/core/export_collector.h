#pragma once

#include <map>
#include <string>

#include "coordinator/core/export_registry.h"
#include "coordinator/core/task_dispatcher.h"

namespace pipesort::coordinator {

// The garbage collector of exports. Has each worker carry out the cleanups that the registry lists, until it succeeds.
// Unlike a dataset's directory, a generation is in no worker's inventory, so each worker confirms its deletion.
class ExportCollector {
 public:
  ExportCollector(TermState& term, const Membership& membership, TaskDispatcher& tasks, ExportRegistry& registry)
      : term_(term), membership_(membership), tasks_(tasks), registry_(registry) {}

  // The states of the generations must have been committed.
  void handle_tick();

 private:
  struct WorkerState {
    bool has_task = false;
    // These two are from the start of the latest task. A change of either ends the delay.
    std::uint64_t incarnation = 0;
    std::uint64_t state_change_count = 0;
    // Doubles with each task, in case that leaves a cleanup.
    double delay_seconds = 0;
    double retry_seconds = 0;
  };

  void start_task(const WorkerInfo& worker, WorkerState& state);

  TermState& term_;
  const Membership& membership_;
  TaskDispatcher& tasks_;
  ExportRegistry& registry_;
  std::map<std::string, WorkerState> workers_;
};

}  // namespace pipesort::coordinator
