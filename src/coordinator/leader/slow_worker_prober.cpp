#include "coordinator/leader/slow_worker_prober.h"

#include <algorithm>
#include <cmath>

namespace pipesort::coordinator {
namespace {

// As a multiple of the failure timeout.
constexpr double kProbeIntervalFactor = 3;

bool has_recovered(const pb::Slowness& slowness, const pb::ProbeResult& own, const pb::ProbeResult& peer) {
  // Half of the margin, so that a link near it does not come and go.
  if (slowness.part() == pb::Slowness::link) {
    return std::min(own.bytes_per_second(), peer.bytes_per_second()) * std::sqrt(kSlowFactor) >=
           slowness.needed_bytes_per_second();
  }
  const double needed_rate = slowness.needed_core_count() * peer.bytes_per_cpu_second();
  return needed_rate > 0 &&
         (own.bytes_per_second() >= needed_rate || !is_slow(own.bytes_per_second(), peer.bytes_per_second()));
}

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

// The peers take turns, because one of them may be busy or slow itself. An uplink is no part of the worker's link.
const WorkerInfo* SlowWorkerProber::choose_peer(const WorkerInfo& worker) {
  std::vector<const WorkerInfo*> peers;
  for (const auto& [name, peer] : cluster_.membership.get_workers()) {
    if (peer.is_live && !peer.slowness) peers.push_back(&peer);
  }
  const auto is_in_other_rack = [&](const WorkerInfo* peer) { return peer->rack != worker.rack; };
  if (!std::ranges::all_of(peers, is_in_other_rack)) std::erase_if(peers, is_in_other_rack);
  return peers.empty() ? nullptr : peers[started_count_++ % peers.size()];
}

void SlowWorkerProber::start_probe(const WorkerInfo& worker, Probe& probe) {
  const std::array<const WorkerInfo*, 2> ends{&worker, choose_peer(worker)};
  if (ends[1] == nullptr) return;
  const pb::Slowness& slowness = worker.slowness.value();
  for (const std::size_t index : {0, 1}) {
    pb::TaskSpec spec;
    pb::ProbeTask& task = *spec.mutable_dataset()->mutable_probe();
    if (slowness.part() == pb::Slowness::link) task.set_peer_address(ends[1 - index]->address);
    task.set_thread_count(static_cast<std::uint32_t>(std::ceil(slowness.needed_core_count())));
    // A failed task has the rate zero.
    const auto store_result = [&result = probe.results[index]](const pb::TaskReport& report) {
      if (report.state() != pb::TaskReport::running) result = report.dataset_result().probe();
    };
    probe.task_ids[index] = cluster_.tasks.start_task(cluster_.term.environment.generate_id(), ends[index]->name,
                                                      std::move(spec), store_result);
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
