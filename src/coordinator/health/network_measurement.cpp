#include "coordinator/health/network_measurement.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxUplinkPeerCount = 16;

using Rack = std::vector<const WorkerInfo*>;

// The workers without a rack form one more.
std::vector<Rack> group_by_rack(std::span<const WorkerInfo* const> workers) {
  std::map<std::string_view, std::size_t> indexes;
  std::vector<Rack> racks;
  for (const WorkerInfo* worker : workers) {
    const auto [entry, is_new] = indexes.emplace(worker->rack, racks.size());
    (is_new ? racks.emplace_back() : racks[entry->second]).push_back(worker);
  }
  return racks;
}

void add_peer(pb::CalibrateTask::Step step, const WorkerInfo& peer, pb::DatasetTaskSpec& spec) {
  spec.mutable_calibrate()->set_step(step);
  spec.mutable_calibrate()->add_peer_workers(peer.name);
  (*spec.mutable_worker_addresses())[peer.name] = peer.address;
}

// The members of a failure domain are adjacent, so a shift by the largest one's size leaves every domain, if any does.
MeasurementTasks plan_link_tasks(Rack members) {
  std::ranges::stable_sort(members, {}, &WorkerInfo::failure_domain);
  std::map<std::string_view, std::size_t> domain_sizes;
  std::size_t shift = 0;
  for (const WorkerInfo* member : members) shift = std::max(shift, ++domain_sizes[member->failure_domain]);
  shift = std::min(shift, members.size() / 2);
  MeasurementTasks tasks;
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (const std::size_t offset : {shift, members.size() - shift}) {
      add_peer(pb::CalibrateTask::link, *members[(index + offset) % members.size()], tasks[members[index]->name]);
    }
  }
  return tasks;
}

}  // namespace

MeasurementTasks plan_link_measurement(std::span<const WorkerInfo* const> workers) {
  MeasurementTasks tasks;
  for (const Rack& rack : group_by_rack(workers)) {
    if (rack.size() > 1) tasks.merge(plan_link_tasks(rack));
  }
  // Adds only the workers that are alone in their racks.
  tasks.merge(plan_link_tasks({workers.begin(), workers.end()}));
  return tasks;
}

MeasurementTasks plan_uplink_measurement(std::span<const WorkerInfo* const> workers) {
  const std::vector<Rack> racks = group_by_rack(workers);
  std::vector<std::size_t> receiver_counts(racks.size());
  MeasurementTasks tasks;
  for (std::size_t rack_index = 0; rack_index < racks.size(); ++rack_index) {
    std::size_t rotation = 0;
    for (const WorkerInfo* sender : racks[rack_index]) {
      for (std::size_t count = 0; count < std::min(kMaxUplinkPeerCount, racks.size() - 1); ++count) {
        const std::size_t index = (rack_index + 1 + rotation++ % (racks.size() - 1)) % racks.size();
        add_peer(pb::CalibrateTask::uplink, *racks[index][receiver_counts[index]++ % racks[index].size()],
                 tasks[sender->name]);
      }
    }
  }
  return tasks;
}

MeasurementTasks plan_uplink_storage(std::span<const WorkerInfo* const> workers,
                                     const std::map<std::string, double>& shares) {
  MeasurementTasks tasks;
  for (const Rack& rack : group_by_rack(workers)) {
    double rate = 0;
    std::size_t share_count = 0;
    for (const WorkerInfo* worker : rack) {
      const auto share = shares.find(worker->name);
      if (share == shares.end() || share->second <= 0) continue;
      rate += share->second;
      ++share_count;
    }
    if (rack.front()->rack.empty() || 2 * share_count < rack.size()) continue;
    for (const WorkerInfo* worker : rack) {
      pb::CalibrateTask& task = *tasks[worker->name].mutable_calibrate();
      task.set_step(pb::CalibrateTask::store_uplink);
      task.set_uplink_bytes_per_second(rate);
    }
  }
  return tasks;
}

std::vector<const WorkerInfo*> list_measurable_workers(const WorkerMap& workers) {
  std::vector<const WorkerInfo*> live_workers;
  for (const auto& [name, worker] : workers) {
    if (worker.is_live) live_workers.push_back(&worker);
  }
  return live_workers;
}

}  // namespace pipesort::coordinator
