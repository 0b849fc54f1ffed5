#include "coordinator/leader/slow_worker_prober.h"

#include "coordinator/health/probes.h"

namespace pipesort::coordinator {
namespace {

// As a multiple of the failure timeout.
constexpr double kProbeIntervalFactor = 3;

}  // namespace

void SlowWorkerProber::handle_tick() {
  for (auto& [name, probe] : probes_) {
    if (probe.results[0] && probe.results[1]) finish_probe(name, probe);
  }
  std::erase_if(probes_, [this](const auto& entry) {
    return entry.second.task_ids[0] == 0 && entry.second.due_seconds <= cluster_.term.get_seconds();
  });
  for (const auto& [name, worker] : cluster_.membership.get_workers()) {
    if (worker.slowness && worker.is_live && !probes_.contains(name) && !cluster_.tasks.has_tasks(name)) {
      start_probe(worker, probes_[name]);
    }
  }
}

void SlowWorkerProber::start_probe(const WorkerInfo& worker, Probe& probe) {
  const std::array<const WorkerInfo*, 2> ends{
      &worker, choose_probe_peer(cluster_.membership.get_workers(), worker, started_count_++)};
  if (ends[1] == nullptr) return;
  const pb::Slowness& slowness = worker.slowness.value();
  for (const std::size_t index : {0, 1}) {
    // A failed task has the rate zero.
    const auto store_result = [&result = probe.results[index]](const pb::TaskReport& report) {
      if (report.state() != pb::TaskReport::running) result = report.dataset_result().probe();
    };
    probe.task_ids[index] = cluster_.tasks.start_task(cluster_.term.environment.generate_id(), ends[index]->name,
                                                      make_probe_spec(slowness, *ends[1 - index]), store_result);
  }
}

void SlowWorkerProber::finish_probe(const std::string& name, Probe& probe) {
  for (const TaskId task_id : probe.task_ids) cluster_.tasks.release_task(task_id);
  const WorkerMap& workers = cluster_.membership.get_workers();
  const auto entry = workers.find(name);
  if (entry != workers.end() && entry->second.slowness &&
      has_recovered(*entry->second.slowness, probe.results[0].value(), probe.results[1].value())) {
    cluster_.membership.set_slowness(name, std::nullopt);
  }
  probe = {.due_seconds =
               cluster_.term.get_seconds() + kProbeIntervalFactor * cluster_.term.options.failure_timeout_seconds};
}

}  // namespace pipesort::coordinator
