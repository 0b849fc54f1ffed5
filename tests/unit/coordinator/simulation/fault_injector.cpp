#include "coordinator/simulation/fault_injector.h"

#include <utility>

namespace pipesort::coordinator::simulation {

void FaultInjector::step(std::size_t fault_percent) {
  while (!undo_actions_.empty() && undo_actions_.begin()->first <= world_.seconds) {
    undo_actions_.extract(undo_actions_.begin()).mapped()();
  }
  if (world_.choose_percent(10)) {
    const std::size_t index = world_.choose(world_.workers.size());
    old_disks_[index] = cluster_.get_worker(index).disks;
  }
  if (world_.choose_percent(fault_percent)) inject_fault();
}

void FaultInjector::heal_all() {
  for (const auto& [seconds, undo] : std::exchange(undo_actions_, {})) undo();
  cluster_.store.commits_until_failure.reset();
}

void FaultInjector::record_fault(const std::string& kind, std::function<void()> undo) {
  cluster_.log_event("", "fault_" + kind, "");
  if (!undo) return;
  // Half of the faults end before the failure timeout, and some outlast the wait for input.
  const std::size_t step_count = world_.choose(world_.choose_percent(50) ? 8 : 80);
  undo_actions_.emplace(world_.seconds + kStepSeconds * static_cast<double>(step_count), std::move(undo));
}

void FaultInjector::inject_fault() {
  const std::size_t index = only_faulty_index_.value_or(world_.choose(world_.workers.size()));
  ModelWorker& worker = cluster_.get_worker(index);
  switch (world_.choose(14)) {
    case 0:
    case 1:
      return crash_worker(index);
    case 2:
      worker.is_paused = true;
      return record_fault("pause", [&worker] { worker.is_paused = false; });
    case 3:
      cluster_.set_control_partition(index, true);
      return record_fault("control_partition", [this, index] { cluster_.set_control_partition(index, false); });
    case 4:
      return break_links(index);
    case 5:
      cluster_.break_connection(world_.choose(world_.workers.size()), /*is_reset=*/world_.choose_percent(50));
      return record_fault("connection_reset");
    case 6:
    case 7:
      worker.fail_task(world_.choose_percent(75) ? pb::TaskFailure::transient : pb::TaskFailure::range_overflow);
      return record_fault("task_failure");
    case 8:
    case 9:
      return damage_disk(index);
    case 10:
      cluster_.stop_leader(kStepSeconds * static_cast<double>(world_.choose(16)));
      return record_fault("failover");
    case 11:
      cluster_.store.commits_until_failure = world_.choose(3);
      return record_fault("lost_commit");
    case 12:
      if (index % 3 == 2) {
        worker.is_scan_paused = worker.is_merge_paused = true;
        return record_fault("late_member", [&worker] { worker.is_scan_paused = worker.is_merge_paused = false; });
      }
      worker.is_merge_slow = true;
      return record_fault("slow_merge", [&worker] { worker.is_merge_slow = false; });
    default:
      if (!only_faulty_index_ && world_.choose_percent(25)) return inject_fatal_fault(index);
      worker.load.slow_part = index % 2 == 0 ? pb::Slowness::link : pb::Slowness::cpu;
      worker.load.slowdown_factor = index % 4 < 2 ? 3 : 30;
      return record_fault("slow_part", [&worker] { worker.load.slow_part.reset(); });
  }
}

void FaultInjector::crash_worker(std::size_t index) {
  ModelWorker& worker = cluster_.get_worker(index);
  cluster_.stop_worker(index);
  std::string kind = "crash";
  if (world_.choose_percent(20)) {
    kind = "empty_disk";
    worker.disks.assign(worker.disks.size(), {});
  } else if (world_.choose_percent(25) && !old_disks_[index].empty()) {
    kind = "old_disk";
    worker.disks = old_disks_[index];
    for (ModelDisk& disk : worker.disks) disk.has_failed = false;
  }
  record_fault(kind, [&worker] {
    if (worker.incarnation == 0) worker.start_process();
  });
}

void FaultInjector::break_links(std::size_t index) {
  const bool is_isolated = world_.choose_percent(30);
  const std::size_t chosen_peer = world_.choose(world_.workers.size());
  std::vector<std::pair<std::size_t, std::size_t>> links;
  for (std::size_t peer = 0; peer < world_.workers.size(); ++peer) {
    if (peer != index && (is_isolated || peer == chosen_peer)) links.emplace_back(std::minmax(index, peer));
  }
  world_.broken_links.insert(links.begin(), links.end());
  record_fault("data_partition", [this, links] {
    for (const auto& link : links) world_.broken_links.erase(link);
  });
}

void FaultInjector::damage_disk(std::size_t index) {
  ModelWorker& worker = cluster_.get_worker(index);
  const std::size_t disk_index = world_.choose(worker.disks.size());
  ModelDisk& disk = worker.disks[disk_index];
  if (world_.choose_percent(50)) {
    disk.has_failed = true;
    // A failed disk is used again only after a restart.
    return record_fault("disk_failure", [this, &worker, disk_index] {
      worker.disks[disk_index].has_failed = false;
      cluster_.restart_worker(worker.index);
    });
  }
  for (const auto& [dataset_id, directory] : disk.datasets) {
    for (const std::uint64_t file_id : directory.file_ids) {
      if (world_.choose_percent(40)) disk.corrupt_file_ids.insert(file_id);
    }
  }
  record_fault("corruption");
}

void FaultInjector::inject_fatal_fault(std::size_t index) {
  ModelWorker& worker = cluster_.get_worker(index);
  switch (world_.choose(3)) {
    case 0:
      worker.drops_record = true;
      return record_fault("dropped_record");
    case 1:
      worker.fail_task(pb::TaskFailure::permanent);
      return record_fault("permanent_failure");
    default:
      worker.is_hung = true;
      undo_actions_.emplace(world_.seconds + 40, [&worker] { worker.is_hung = false; });
      return record_fault("hang");
  }
}

}  // namespace pipesort::coordinator::simulation
