#pragma once

#include <functional>
#include <map>
#include <optional>

#include "coordinator/simulation/simulated_cluster.h"

namespace pipesort::coordinator::simulation {

// Injects random faults into a cluster, and undoes each after a random time.
class FaultInjector {
 public:
  // If `only_faulty_index` is set, no other worker gets a fault, and none makes a job fail by design.
  FaultInjector(SimulatedCluster& cluster, std::optional<std::size_t> only_faulty_index)
      : cluster_(cluster),
        world_(cluster.world),
        only_faulty_index_(only_faulty_index),
        old_disks_(world_.workers.size()) {}

  // Call once per step. Injects a fault with a probability of `fault_percent`.
  void step(std::size_t fault_percent);
  // Undoes all faults. Lost files stay lost.
  void heal_all();

  bool has_injected(const std::string& kind) const { return cluster_.counters.contains("fault_" + kind); }

 private:
  void inject_fault();
  void crash_worker(std::size_t index);
  void break_links(std::size_t index);
  void damage_disk(std::size_t index);
  void inject_fatal_fault(std::size_t index);
  void record_fault(const std::string& kind, std::function<void()> undo = {});

  SimulatedCluster& cluster_;
  World& world_;
  const std::optional<std::size_t> only_faulty_index_;
  // A copy of each worker's disks from some earlier time.
  std::vector<std::vector<ModelDisk>> old_disks_;
  std::multimap<double, std::function<void()>> undo_actions_;
};

}  // namespace pipesort::coordinator::simulation
